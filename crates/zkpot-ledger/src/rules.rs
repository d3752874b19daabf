//! The versions of the ledger's rules, and how later versions extend the encodings of version 1.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_model::ProofVersion;

use crate::{Round, Settings};

/// The newest rules that this release implements. A new genesis starts with them.
pub const NEWEST_RULES_VERSION: u32 = 5;

/// Marks a structure with the fields of a later version. It precedes an optional field, whose tag is
/// 0 or 1, so an earlier decoder rejects it.
const EXTENSION_MARKER: u8 = 2;
/// Precedes a [`Version4Field`], where the next field cannot start with it.
const VERSION_4_MARKER: u8 = 3;

/// The ledger has activated rules that this release does not implement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the configuration of round {activation_round} has rules version {rules_version}, but this \
     release supports versions up to {NEWEST_RULES_VERSION}; install a newer release of zkpot"
)]
pub struct UnsupportedRules {
    /// The version in the configuration.
    pub rules_version: u32,
    /// The first round of that configuration.
    pub activation_round: Round,
}

impl Settings {
    /// Checks that this release implements `rules_version`.
    pub fn check_rules_supported(&self) -> Result<(), UnsupportedRules> {
        let Self { rules_version, activation_round, .. } = *self;
        if rules_version > NEWEST_RULES_VERSION {
            return Err(UnsupportedRules { rules_version, activation_round });
        }
        Ok(())
    }

    /// Returns whether `rules_version` is 2 or later.
    pub fn has_version_2_rules(&self) -> bool {
        self.rules_version >= 2
    }

    /// Returns whether `rules_version` is 3 or later.
    pub fn has_version_3_rules(&self) -> bool {
        self.rules_version >= 3
    }

    /// Returns whether `rules_version` is 4 or later.
    pub fn has_version_4_rules(&self) -> bool {
        self.rules_version >= 4
    }

    /// Returns whether `rules_version` is 5 or later.
    pub fn has_version_5_rules(&self) -> bool {
        self.rules_version >= 5
    }

    /// Returns the only proof version that these rules admit.
    pub fn get_proof_version(&self) -> ProofVersion {
        match self.rules_version {
            ..=1 => ProofVersion::V1,
            2 | 3 => ProofVersion::V2,
            4.. => ProofVersion::V3,
        }
    }
}

/// An optional field, whose encoding also says if the structure is extended.
pub(crate) struct MarkedOption<T> {
    pub is_extended: bool,
    pub value: Option<T>,
}

impl<T: BorshSerialize> BorshSerialize for MarkedOption<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.is_extended {
            EXTENSION_MARKER.serialize(writer)?;
        }
        self.value.serialize(writer)
    }
}

impl<T: BorshDeserialize> BorshDeserialize for MarkedOption<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let first_byte = u8::deserialize_reader(reader)?;
        let is_extended = first_byte == EXTENSION_MARKER;
        let consumed_tag: &[u8] = if is_extended { &[] } else { &[first_byte] };
        Ok(Self { is_extended, value: decode_value(&mut consumed_tag.chain(reader))? })
    }
}

/// A value whose encoding follows its marker, or has no bytes if it is absent.
pub(crate) struct Version4Field<T>(pub Option<T>);

impl<T: BorshSerialize> BorshSerialize for Version4Field<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.as_ref().map_or(Ok(()), |value| (VERSION_4_MARKER, value).serialize(writer))
    }
}

/// Reads a [`Version4Field`], and the value after it.
pub(crate) fn decode_version_4_field<T: BorshDeserialize, U: BorshDeserialize>(
    reader: &mut impl Read,
) -> io::Result<(Option<T>, U)> {
    match u8::deserialize_reader(reader)? {
        VERSION_4_MARKER => Ok((Some(decode_value(reader)?), decode_value(reader)?)),
        first_byte => Ok((None, decode_value(&mut [first_byte].chain(reader))?)),
    }
}

/// A list whose encoding follows the marker, or has no bytes if it is empty. An optional value must
/// come next.
pub(crate) struct MarkedList<'a, T>(pub &'a [T]);

impl<T: BorshSerialize> BorshSerialize for MarkedList<'_, T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.0.is_empty() { Ok(()) } else { (EXTENSION_MARKER, self.0).serialize(writer) }
    }
}

/// Reads a [`MarkedList`], and the optional value after it.
pub(crate) fn decode_marked_list<T: BorshDeserialize, U: BorshDeserialize>(
    reader: &mut impl Read,
) -> io::Result<(Vec<T>, Option<U>)> {
    let first_byte = u8::deserialize_reader(reader)?;
    if first_byte != EXTENSION_MARKER {
        return Ok((Vec::new(), decode_value(&mut [first_byte].chain(reader))?));
    }
    let list: Vec<T> = decode_value(reader)?;
    // Each value has one encoding.
    if list.is_empty() {
        return reject_encoding("a list that follows a marker must not be empty");
    }
    Ok((list, decode_value(reader)?))
}

/// Reads one Borsh value, and leaves the bytes after it in `reader`.
pub(crate) fn decode_value<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}

/// Returns the decoding error with `message`.
pub(crate) fn reject_encoding<T>(message: impl Into<String>) -> io::Result<T> {
    Err(io::Error::new(io::ErrorKind::InvalidData, message.into()))
}
