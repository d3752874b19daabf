//! A copy of the index for the part of the log whose frames have no [tag](super::frame_tag).
//!
//! After wide damage, no replay can tell those frames from a proof that imitates them. So a start
//! saves the locations of their values, and a new index begins with that copy instead of with a search.
//! Pruning deletes it with those frames. See `journal/bug-untagged-log-skipped.md`.
//!
//! Value 0 of the file is a [`Summary`]. Each later one has the entries of some rounds, and the last
//! one has those of round 0, so an interrupted restoration leaves an index without a snapshot.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_ledger::Round;

use super::disk::DiskFile;
use super::frame_reader::FrameReader;
use super::frame_tag::FrameKey;
use super::index::Index;
use super::log::{compute_checksum, encode_value, ignore_damage};
use super::packs::Packs;
use super::pruning::Boundary;
use super::{StorageError, Store};

const FILE_NAME: &str = "index-copy";
/// Bounds the entries that are in memory at once.
const ROUNDS_PER_VALUE: Round = 128;
/// This many last bytes of the covered log identify it.
const TAIL_LENGTH: u64 = 256;

#[derive(BorshSerialize, BorshDeserialize)]
struct Summary {
    /// The start and the end of the log that the copy covers.
    boundary: Boundary,
    log_length: u64,
    value_count: u64,
    tail_checksum: Option<u32>,
}

impl Summary {
    fn get_tail_range(&self) -> Range<u64> {
        self.log_length.saturating_sub(TAIL_LENGTH).max(self.boundary.log_offset)..self.log_length
    }

    /// Returns `None` if the bytes are unreadable.
    fn compute_tail_checksum(&self, log: &dyn DiskFile) -> io::Result<Option<u32>> {
        let Range { start, end } = self.get_tail_range();
        let mut tail = vec![0; (end - start) as usize];
        ignore_damage(log.read_at(start, &mut tail).map(|()| Some(compute_checksum(&start, &tail))))
    }

    fn matches_tail(&self, log: &dyn DiskFile) -> io::Result<bool> {
        Ok(self.tail_checksum.is_some() && self.compute_tail_checksum(log)? == self.tail_checksum)
    }

    fn has_intact_values(&self, packs: &Packs) -> Result<bool, StorageError> {
        for value_index in 1..self.value_count {
            if read_value(packs, value_index)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether all values are intact, and `log` is the one that they describe. It is not once a
    /// backup has replaced it, however long it has grown since. That log has valid frames in the tail's
    /// range, or no tagged frame after it, because a start checks the copy before it appends one.
    fn is_usable(
        &self,
        packs: &Packs,
        (log, frame_key): (&dyn DiskFile, &FrameKey),
        boundary: Boundary,
        may_continue: impl Fn() -> bool,
    ) -> Result<bool, StorageError> {
        if !self.has_intact_values(packs)? {
            return Ok(false);
        }
        if self.matches_tail(log)? {
            return Ok(true);
        }
        let mut reader = FrameReader::new(log, frame_key, |_| may_continue());
        let (tail, log_length) = (self.get_tail_range(), log.get_length()?);
        let (mut offset, mut is_tail_damaged) = (boundary.log_offset, false);
        while let Some((frame_offset, frame)) = reader.read_next_frame(offset..log_length)? {
            check_interruption(&may_continue)?;
            is_tail_damaged |= offset.max(tail.start) < frame_offset.min(tail.end);
            offset = frame_offset + frame.get_length();
            if offset > tail.end {
                return Ok(is_tail_damaged && frame_offset >= tail.end && frame.has_tag());
            }
        }
        Ok(false)
    }
}

impl Store {
    /// Writes the copy if the log begins with an untagged frame, unless it has a matching one.
    pub(super) fn save_index_copy(&self) -> Result<(), StorageError> {
        let (boundary, log_length) = (self.pruning_state.lock().current, self.get_log_length());
        let (log, saved) = ((&*self.log, &self.frame_key), read_summary(&self.packs)?);
        if let Some(saved) = &saved
            && saved.matches_tail(&*self.log)?
            && saved.has_intact_values(&self.packs)?
        {
            return Ok(());
        }
        // An update of the index would hide a loss from the next start, before the origin file has it.
        if self.has_lost_journal_entries
            || !self.create_frame_reader(|_| true).lacks_tag(boundary.log_offset..log_length)?
        {
            return match saved {
                Some(saved) if !saved.is_usable(&self.packs, log, boundary, || true)? => {
                    self.packs.remove_named_file(FILE_NAME)
                }
                _ => Ok(()),
            };
        }
        self.update_index()?;
        let (index, max_round) = (self.get_index(), self.head.lock().max_record_round);
        let first_rounds = (1..=max_round + 1).step_by(ROUNDS_PER_VALUE as usize);
        let ranges = Vec::from_iter(first_rounds.map(|first| match first + ROUNDS_PER_VALUE {
            next if next <= max_round + 1 => first..=next - 1,
            _ => first..=Round::MAX,
        }));
        let value_count = ranges.len() as u64 + 2;
        let mut summary = Summary { boundary, log_length, value_count, tail_checksum: None };
        summary.tail_checksum = summary.compute_tail_checksum(&*self.log)?;
        let mut file = self.packs.create_value_file(FILE_NAME, summary.value_count)?;
        file.add_value(&encode_value(&summary))?;
        for rounds in ranges.into_iter().chain([0..=0]) {
            file.add_value(&encode_value(&index.read_entries(rounds)?))?;
        }
        Ok(file.finish()?)
    }

    /// Deletes the copy if it covers only frames before `boundary`.
    pub(super) fn remove_index_copy(&self, boundary: Boundary) -> Result<(), StorageError> {
        match read_summary(&self.packs)? {
            Some(saved) if saved.log_length <= boundary.log_offset => {
                self.packs.remove_named_file(FILE_NAME)
            }
            _ => Ok(()),
        }
    }
}

/// Fills `index`, if it is empty, from the copy, unless the frames that it covers are all intact.
/// `boundary` is the start of the log. `may_continue` is called after each read of the log.
pub(super) fn restore_index_copy(
    index: &Index,
    packs: &Packs,
    (log, frame_key): (&dyn DiskFile, &FrameKey),
    boundary: Boundary,
    may_continue: impl Fn() -> bool,
) -> Result<(), StorageError> {
    let Some(summary) = read_summary(packs)? else { return Ok(()) };
    let range = boundary.log_offset..summary.log_length;
    if index.read_snapshot()?.is_some()
        || range.is_empty()
        || !summary.is_usable(packs, (log, frame_key), boundary, &may_continue)?
    {
        return Ok(());
    }
    let check_stop = |_, _: &_| check_interruption(&may_continue);
    // A replay also finds the values that were unreadable when the copy was written.
    if summary.boundary <= boundary
        && FrameReader::new(log, frame_key, |_| may_continue()).read_frames(range, check_stop)?
    {
        return Ok(());
    }
    tracing::warn!(
        summary.log_length,
        "restoring the index of the log's first bytes from its copy"
    );
    (1..summary.value_count).try_for_each(|value_index| {
        let bytes = read_value(packs, value_index)?
            .ok_or_else(|| index.mark_damaged("its copy has become unreadable"))?;
        index.insert_entries(borsh::from_slice(&bytes)?)
    })
}

pub(super) fn check_interruption(may_continue: impl Fn() -> bool) -> Result<(), StorageError> {
    if may_continue() { Ok(()) } else { Err(io::Error::from(io::ErrorKind::Interrupted).into()) }
}

fn read_summary(packs: &Packs) -> Result<Option<Summary>, StorageError> {
    Ok(read_value(packs, 0)?.and_then(|bytes| borsh::from_slice(&bytes).ok()))
}

/// A damaged value counts as absent.
fn read_value(packs: &Packs, value_index: u64) -> Result<Option<Vec<u8>>, StorageError> {
    match packs.read_named_value(FILE_NAME, value_index) {
        Err(error @ StorageError::DamagedFile { .. }) => {
            tracing::error!(%error);
            Ok(None)
        }
        result => result,
    }
}
