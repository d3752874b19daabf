//! Fixed-length byte strings: raw in Borsh, hexadecimal in text.

use std::cmp::Ordering;

/// Defines a distinct type for each kind of byte string, so that the compiler rejects a mix-up.
macro_rules! define_byte_array {
    ($($(#[$attribute:meta])* $name:ident[$length:literal];)+) => {$(
        $(#[$attribute])*
        #[derive(
            Clone, Copy, PartialEq, Eq, Hash,
            borsh::BorshSerialize, borsh::BorshDeserialize,
            serde::Serialize, serde::Deserialize, utoipa::ToSchema,
        )]
        #[schema(value_type = String, format = "hex")]
        pub struct $name(#[serde(with = "hex")] pub [u8; $length]);

        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                crate::byte_array::compare_bytes(&self.0, &other.0)
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl From<[u8; $length]> for $name {
            fn from(bytes: [u8; $length]) -> Self {
                Self(bytes)
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }

        /// A precision truncates: `{:.8}` prints the first eight digits.
        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{}({self:.8})", stringify!($name))
            }
        }
    )+};
}

pub(crate) use define_byte_array;

/// Returns the lexicographic order. Hashes and keys nearly always differ in their first eight bytes, and
/// the derived comparison calls `memcmp` for each step of a search. See `journal/report-latency.md`.
#[inline]
pub(crate) fn compare_bytes<const N: usize>(left: &[u8; N], right: &[u8; N]) -> Ordering {
    let read_prefix = |bytes: &[u8; N]| bytes.first_chunk().copied().map(u64::from_be_bytes);
    read_prefix(left).cmp(&read_prefix(right)).then_with(|| left.cmp(right))
}

#[cfg(test)]
mod tests {
    use crate::Digest;

    #[test]
    fn byte_arrays_have_the_order_of_their_bytes() {
        let build_bytes =
            |(index, value)| std::array::from_fn(|i| if i == index { value } else { 1 });
        let changes = (0..32).flat_map(|index| [0, 1, 2, 255].map(|value| (index, value)));
        let arrays: Vec<[u8; 32]> = changes.map(build_bytes).collect();
        for (left, right) in arrays.iter().flat_map(|left| arrays.iter().map(move |r| (left, r))) {
            assert_eq!(Digest(*left).cmp(&Digest(*right)), left.cmp(right), "{left:?}, {right:?}");
        }
    }
}
