//! A transaction id as reports print it: whole or abbreviated, with or without `0x`.

use std::fmt;
use std::str::FromStr;

use anyhow::ensure;
use zkpot_ledger::TransactionId;

const MIN_DIGIT_COUNT: usize = 8;
const MAX_DIGIT_COUNT: usize = 2 * size_of::<TransactionId>();

/// The leading hexadecimal digits of an id, in lower case.
pub struct IdPrefix(String);

impl IdPrefix {
    /// Returns the index of the match in `ids`. More than one match is an error.
    pub fn find_index(
        &self,
        ids: impl Iterator<Item = TransactionId>,
    ) -> anyhow::Result<Option<usize>> {
        let mut matches = ids.enumerate().filter(|(_, id)| id.to_string().starts_with(&self.0));
        let index = matches.next().map(|(index, _)| index);
        ensure!(matches.next().is_none(), "several ids start with {self}; enter more digits");
        Ok(index)
    }
}

impl FromStr for IdPrefix {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let text = text.trim().to_ascii_lowercase();
        let digits = text.strip_prefix("0x").unwrap_or(&text);
        ensure!(
            (MIN_DIGIT_COUNT..=MAX_DIGIT_COUNT).contains(&digits.len())
                && digits.bytes().all(|digit| digit.is_ascii_hexdigit()),
            "an id has {MIN_DIGIT_COUNT} to {MAX_DIGIT_COUNT} hexadecimal digits"
        );
        Ok(Self(digits.to_owned()))
    }
}

impl fmt::Display for IdPrefix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::{IdPrefix, TransactionId};

    #[test]
    fn refuses_an_ambiguous_prefix() {
        let mut ids = [TransactionId([0xab; 32]); 2];
        ids[1].0[4] = 0xcd;
        let find_index = |text: &str| text.parse::<IdPrefix>()?.find_index(ids.into_iter());
        assert!(find_index("abababab").unwrap_err().to_string().contains("several ids"));
        assert_eq!(find_index("ababababc").unwrap(), Some(1));
        assert_eq!(find_index("abababab0").unwrap(), None);
    }
}
