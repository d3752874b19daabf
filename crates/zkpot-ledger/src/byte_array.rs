//! Fixed-length byte strings: raw in Borsh, hexadecimal in text.

/// Defines a distinct type for each kind of byte string, so that the compiler rejects a mix-up.
macro_rules! define_byte_array {
    ($($(#[$attribute:meta])* $name:ident[$length:literal];)+) => {$(
        $(#[$attribute])*
        #[derive(
            Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash,
            borsh::BorshSerialize, borsh::BorshDeserialize,
            serde::Serialize, serde::Deserialize, utoipa::ToSchema,
        )]
        #[schema(value_type = String, format = "hex")]
        pub struct $name(#[serde(with = "hex")] pub [u8; $length]);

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
