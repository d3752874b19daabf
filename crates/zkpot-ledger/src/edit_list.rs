//! The edits of a change, which stay encoded in memory.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{ChangeError, Edit, MAX_HEADER_LENGTH};

/// The most bytes of edits that fit a header, with its other fields and the body's tag and count.
const MAX_MEMBER_EDITS_LENGTH: usize = MAX_HEADER_LENGTH - (32 + 8 + 32 + 1 + 4);

/// A list with the Borsh and serde encodings of a `Vec<Edit>`.
///
/// A decoded [`Edit`] is up to 27 times as large as its encoding, and records are decoded before
/// they are verified. As a `Vec<Edit>`, one peer's message could thus claim gigabytes.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Edit>", into = "Vec<Edit>")]
pub struct EditList {
    edit_count: u32,
    encoding: Vec<u8>,
}

impl EditList {
    /// Decodes the edits one at a time.
    pub fn iter(&self) -> impl Iterator<Item = Edit> {
        let mut remainder = &self.encoding[..];
        (0..self.edit_count).map(move |_| {
            BorshDeserialize::deserialize(&mut remainder).expect("push_edit encoded each edit")
        })
    }

    /// Returns the number of edits.
    pub fn len(&self) -> usize {
        self.edit_count as usize
    }

    /// Returns whether there is no edit.
    pub fn is_empty(&self) -> bool {
        self.edit_count == 0
    }

    /// Cuts `edits` into the fewest lists that each fit a [`Body::MemberEdits`](crate::Body).
    pub fn split(edits: impl IntoIterator<Item = Edit>) -> Vec<Self> {
        Self::split_groups(edits.into_iter().map(|edit| [edit]))
    }

    /// Like [`Self::split`], but it keeps the edits of each of the small `groups` in one list.
    pub fn split_groups(groups: impl IntoIterator<Item = impl AsRef<[Edit]>>) -> Vec<Self> {
        let mut lists = Vec::<Self>::new();
        for group in groups {
            let group = Self::from_iter(group.as_ref().iter().cloned());
            match lists.last_mut() {
                Some(last)
                    if last.encoding.len() + group.encoding.len() <= MAX_MEMBER_EDITS_LENGTH =>
                {
                    last.encoding.extend(group.encoding);
                    last.edit_count += group.edit_count;
                }
                _ => lists.push(group),
            }
        }
        lists
    }

    /// Checks that at most `max` edits concern all banks of a registrar. Each of those scans every bank.
    pub(crate) fn check_bulk_edit_count(&self, max: usize) -> Result<(), ChangeError> {
        let is_bulk_edit = |edit: &Edit| {
            matches!(
                edit,
                Edit::FreezeBanks { .. } | Edit::DiscardBanks { .. } | Edit::RemoveRegistrar { .. }
            )
        };
        let actual = self.iter().filter(is_bulk_edit).count();
        (actual <= max).then_some(()).ok_or(ChangeError::TooManyBulkEdits { actual, max })
    }

    pub(crate) fn get_encoded_length(&self) -> usize {
        self.encoding.len()
    }

    fn push_edit(&mut self, edit: &Edit) {
        borsh::to_writer(&mut self.encoding, edit).expect("an edit has a total Borsh encoding");
        self.edit_count += 1;
    }
}

impl FromIterator<Edit> for EditList {
    fn from_iter<I: IntoIterator<Item = Edit>>(edits: I) -> Self {
        let mut list = Self::default();
        edits.into_iter().for_each(|edit| list.push_edit(&edit));
        list
    }
}

impl From<Vec<Edit>> for EditList {
    fn from(edits: Vec<Edit>) -> Self {
        Self::from_iter(edits)
    }
}

impl From<EditList> for Vec<Edit> {
    fn from(list: EditList) -> Self {
        list.iter().collect()
    }
}

impl fmt::Debug for EditList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

impl BorshSerialize for EditList {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.edit_count, writer)?;
        writer.write_all(&self.encoding)
    }
}

impl BorshDeserialize for EditList {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut list = Self::default();
        for _ in 0..u32::deserialize_reader(reader)? {
            list.push_edit(&Edit::deserialize_reader(reader)?);
        }
        Ok(list)
    }
}
