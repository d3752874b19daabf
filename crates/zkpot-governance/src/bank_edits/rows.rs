//! The banks of a request, from options or from a CSV file.

use std::fmt;
use std::path::Path;

use serde::Serialize;
use zkpot_ledger::{MAX_BANK_COUNT, PublicKey};
use zkpot_tables::{TextColumns, TextRow};

use super::{BankEditError, RowError};

const COLUMNS: TextColumns<5> = TextColumns {
    names: ["name", "public_key", "recovery_key", "delegate", "group"],
    max_row_count: MAX_BANK_COUNT,
    is_data: |cell| parse_key(cell).is_some(),
};

/// Identifies a bank of a request in messages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RowLabel {
    /// The bank's name. A bank's own keys may leave it empty.
    pub name: String,
    /// The line in the file, if there is one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub line: Option<u64>,
}

impl fmt::Display for RowLabel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.line.iter().try_for_each(|line| write!(formatter, "line {line}, "))?;
        write!(formatter, "bank {:?}", self.name)
    }
}

/// One bank of a request. Each operation uses some of the fields.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are those of `Bank`")]
pub struct BankRow {
    pub label: RowLabel,
    pub public_key: Option<PublicKey>,
    pub recovery_key: Option<PublicKey>,
    pub delegate: Option<String>,
    pub group: Option<String>,
}

impl BankRow {
    /// Returns a row that has only a name.
    pub fn from_name(name: String) -> Self {
        let label = RowLabel { name, line: None };
        Self { label, public_key: None, recovery_key: None, delegate: None, group: None }
    }

    /// Parses the name, public key, recovery key, delegate and group. An empty text is no value.
    pub fn parse_cells(line: Option<u64>, cells: [String; 5]) -> Result<Self, BankEditError> {
        let [name, public_key, recovery_key, delegate, group] = cells;
        let label = RowLabel { name, line };
        let reject = |cause| BankEditError::Row { label: label.clone(), cause };
        if line.is_some() && label.name.is_empty() {
            return Err(reject(RowError::MissingField("name")));
        }
        let parse_cell = |field, text: String| match parse_key(&text) {
            None if !text.is_empty() => {
                Err(reject(RowError::InvalidKey { field, value: text.chars().take(80).collect() }))
            }
            key => Ok(key),
        };
        let to_option = |text: String| Some(text).filter(|text| !text.is_empty());
        Ok(Self {
            public_key: parse_cell("public_key", public_key)?,
            recovery_key: parse_cell("recovery_key", recovery_key)?,
            delegate: to_option(delegate),
            group: to_option(group),
            label,
        })
    }
}

/// The prefix `0x` keeps a spreadsheet from reading a key as a number.
fn parse_key(text: &str) -> Option<PublicKey> {
    text.strip_prefix("0x").unwrap_or(text).parse().ok()
}

/// Reads a CSV file with the column `name`, and any of `public_key`, `recovery_key`, `delegate` and `group`.
pub fn read_bank_rows(path: &Path) -> Result<Vec<BankRow>, BankEditError> {
    let rows = COLUMNS.read_rows(path)?.into_iter();
    rows.map(|TextRow { line, cells }| BankRow::parse_cells(Some(line), cells)).collect()
}
