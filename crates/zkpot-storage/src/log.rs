//! The append-only log that holds all stored data. A commit is one write and one `fdatasync`.
//!
//! A commit is a frame: the payload's length (`u64`), a CRC-32 of the frame's offset and payload
//! (`u32`), and the payload, which is a sequence of Borsh-encoded keys and byte strings. The first of
//! these items is the frame's [tag](super::frame_tag).
//!
//! An invalid frame is either a write that a crash interrupted, which must be discarded, or damage
//! to an acknowledged commit, which must be repaired. The *watermark* file tells them apart. It
//! holds a length of the log that was durable when it was written. Only repairs synchronize it, so it
//! adds no latency, and after a power loss it may be too low but never too high.
//!
//! Damaged and missing bytes are never reused. A replay skips them, and their values are appended
//! again.
//!
//! While the validator runs, a *reserve* of zeros follows the last frame. A commit that overwrites
//! them changes no metadata, so its `fdatasync` takes a third of the time.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_ledger::{Round, TransactionId};

use super::StorageError;
use super::disk::DiskFile;
use super::frame_reader::{FrameReader, report_gap};
use super::frame_tag::{FrameKey, TAG_LENGTH, TAG_PREFIX};

pub(super) const FRAME_HEADER_LENGTH: usize = size_of::<u64>() + size_of::<u32>();
pub(super) const WATERMARK_LENGTH: usize = size_of::<u64>() + size_of::<u32>();

/// Identifies a value. The variants are part of the storage format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Key {
    /// A `JournalEntry` of an open round.
    Journal(Round),
    /// A `ReportingState`.
    ReportingState,
    /// A transaction, with its signature and proof.
    Transaction(Round, TransactionId),
    /// A `FinalRecord`.
    Record(Round),
    /// A `FinalHeader`, so that a list of rounds reads no entries. Round 0 is the frame's tag.
    Header(Round),
    /// A `ConfigurationTransition`, by activation round.
    Transition(Round),
    /// A `ReplayCheckpoint`. The journal entries that follow it replace all earlier ones.
    ReplayCheckpoint,
    /// A `LedgerState` from a peer. The records up to its round follow in descending order.
    AdoptedState,
    /// The `skipped_round` of the `HistoryCoverage`.
    SkippedRound,
}

/// Where a value is in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Location {
    pub offset: u64,
    pub length: u32,
    /// Covers the key too, so a damaged index cannot substitute another value.
    checksum: u32,
}

impl Location {
    fn new(offset: u64, key: Key, value: &[u8]) -> Self {
        let length = value.len().try_into().expect("Borsh encoded the length as a u32");
        Self { offset, length, checksum: compute_checksum(&key, value) }
    }
}

/// One value of a frame.
#[derive(Clone, Copy)]
pub(super) struct Item<'a> {
    pub key: Key,
    pub location: Location,
    pub value: &'a [u8],
}

/// Returns the CRC-32 of the encoding of `context` followed by `bytes`.
pub(super) fn compute_checksum(context: &impl BorshSerialize, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&encode_value(context));
    hasher.update(bytes);
    hasher.finalize()
}

pub(super) fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("stored types have a total Borsh encoding")
}

/// Room after a large value for the small items of the same commit, so that they do not move the frame.
const SMALL_ITEM_RESERVE_LENGTH: usize = 64 << 10;

/// One commit: the encoded items after room for the header and the tag.
pub(super) struct Frame(Vec<u8>);

impl Frame {
    pub fn new() -> Self {
        Self(vec![0; FRAME_HEADER_LENGTH + TAG_LENGTH])
    }

    pub fn add_item(&mut self, key: Key, value: &[u8]) {
        (key, value).serialize(&mut self.0).expect("a value is shorter than 4 GiB");
    }

    /// Like [`Self::add_item`] with the encoding of `value`. A record has megabytes, and its report would
    /// wait for the page faults of each copy.
    pub fn add_value(&mut self, key: Key, value: &impl BorshSerialize) {
        let length = borsh::object_length(value).expect("stored types have a total Borsh encoding");
        self.0.reserve(length + SMALL_ITEM_RESERVE_LENGTH);
        let length = u32::try_from(length).expect("a value is shorter than 4 GiB");
        (key, length, value).serialize(&mut self.0).expect("the value has been encoded once");
    }

    /// Returns the items of a frame that starts at `offset`, without its tag.
    pub fn parse_items(&self, offset: u64) -> Result<Vec<Item<'_>>, StorageError> {
        let mut items = Vec::new();
        let mut remainder = &self.0[FRAME_HEADER_LENGTH..];
        while !remainder.is_empty() {
            let (key, length) = <(Key, u32)>::deserialize(&mut remainder)
                .map_err(|error| StorageError::describe_damage(offset, error))?;
            let value_offset = offset + (self.0.len() - remainder.len()) as u64;
            let value = remainder.split_off(..length as usize).ok_or_else(|| {
                StorageError::describe_damage(value_offset, "a value exceeds its frame")
            })?;
            if key != Key::Header(0) {
                items.push(Item { key, location: Location::new(value_offset, key, value), value });
            }
        }
        Ok(items)
    }

    pub fn get_length(&self) -> u64 {
        self.0.len() as u64
    }

    /// Returns whether the first item has the key of a tag. Only [`Self::read`] verifies it.
    pub fn has_tag(&self) -> bool {
        self.0[FRAME_HEADER_LENGTH..].starts_with(&TAG_PREFIX)
    }

    fn compute_header(&self, offset: u64) -> Vec<u8> {
        let payload = &self.0[FRAME_HEADER_LENGTH..];
        encode_value(&(payload.len() as u64, compute_checksum(&offset, payload)))
    }

    /// Returns whether one changed byte of the payload makes the checksum of a frame at `offset` match,
    /// and `is_valid` accepts that frame.
    pub fn can_be_corrected(mut self, offset: u64, is_valid: impl Fn(&Self) -> bool) -> bool {
        /// The reversed polynomial of CRC-32.
        const POLYNOMIAL: u32 = 0xedb8_8320;
        /// A MiB has 0.06 false candidates on average, and each costs a pass over the frame.
        const MAX_CANDIDATE_COUNT: usize = 16;
        let (header, payload) = self.0.split_at(FRAME_HEADER_LENGTH);
        let stored = u32::from_le_bytes(*header.last_chunk().expect("a header has a checksum"));
        // Undoing the register's shifts from a byte to the end leaves the change of that byte.
        let mut difference = stored ^ compute_checksum(&offset, payload);
        let undo_shift = |bits: u32, _| (bits ^ (POLYNOMIAL * (bits >> 31))) << 1 | bits >> 31;
        let candidates = (FRAME_HEADER_LENGTH..self.0.len()).rev().filter_map(|index| {
            difference = (0..u8::BITS).fold(difference, undo_shift);
            Some((index, u8::try_from(difference).ok()?))
        });
        candidates.take(MAX_CANDIDATE_COUNT).any(|(index, mask)| {
            self.0[index] ^= mask;
            let is_accepted = is_valid(&self);
            self.0[index] ^= mask;
            is_accepted
        })
    }

    /// Returns the bytes in `range` as a frame, without any check of its header.
    pub fn read_unchecked(file: &dyn DiskFile, range: Range<u64>) -> io::Result<Self> {
        let mut frame = Self(vec![0; (range.end - range.start) as usize]);
        file.read_at(range.start, &mut frame.0).map(|()| frame)
    }

    /// Returns the frame at `offset`, or `None` if no valid one fits before `file_length`.
    pub fn read(
        file: &dyn DiskFile,
        key: &FrameKey,
        offset: u64,
        file_length: u64,
    ) -> io::Result<Option<Self>> {
        let Some(max_length) = file_length.checked_sub(offset + FRAME_HEADER_LENGTH as u64) else {
            return Ok(None);
        };
        let mut header = [0; FRAME_HEADER_LENGTH];
        file.read_at(offset, &mut header)?;
        let (payload_length, _): (u64, u32) = borsh::from_slice(&header)?;
        if !(1..=max_length.min(u32::MAX.into())).contains(&payload_length) {
            return Ok(None);
        }
        let end = offset + FRAME_HEADER_LENGTH as u64 + payload_length;
        let frame = Self::read_unchecked(file, offset..end)?;
        let payload = &frame.0[FRAME_HEADER_LENGTH..];
        let has_wrong_tag =
            frame.has_tag() && !payload.starts_with(&key.compute_tag(offset, payload_length));
        Ok((!has_wrong_tag && frame.compute_header(offset) == header).then_some(frame))
    }
}

pub(super) fn ignore_damage<T>(result: io::Result<Option<T>>) -> io::Result<Option<T>> {
    result.or_else(|error| if is_missing_data(&error) { Ok(None) } else { Err(error) })
}

/// Reads the value of `key` and verifies its checksum.
pub(super) fn read_value(
    file: &dyn DiskFile,
    key: Key,
    location: Location,
) -> Result<Vec<u8>, StorageError> {
    let mut value = vec![0; location.length as usize];
    match file.read_at(location.offset, &mut value) {
        Ok(()) if compute_checksum(&key, &value) == location.checksum => Ok(value),
        Ok(()) => Err(format!("the checksum of {key:?} does not match")),
        Err(error) if is_missing_data(&error) => Err(format!("{key:?} is missing: {error}")),
        Err(error) => return Err(error.into()),
    }
    .map_err(|cause| StorageError::describe_damage(location.offset, cause))
}

/// Returns whether a read failed because of a short or deleted file, or an unreadable sector.
pub(super) fn is_missing_data(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::NotFound)
        || error.raw_os_error() == Some(libc::EIO)
}

/// The end of the log.
pub(super) struct LogWriter {
    file: Arc<dyn DiskFile>,
    key: FrameKey,
    watermark_file: Arc<dyn DiskFile>,
    length: u64,
    reserve_length: u64,
}

impl LogWriter {
    /// Passes each valid frame from `start_offset` on to `replay_frame` with its offset, once it is
    /// durable, and discards an interrupted write. Also returns whether no damage was skipped.
    pub fn recover(
        file: Arc<dyn DiskFile>,
        key: &FrameKey,
        watermark_file: Arc<dyn DiskFile>,
        start_offset: u64,
        mut replay_frame: impl FnMut(u64, &Frame) -> Result<(), StorageError>,
    ) -> Result<(Self, bool), StorageError> {
        let length = read_watermark(&*watermark_file)?.max(start_offset);
        let mut writer = Self { file, key: key.clone(), watermark_file, length, reserve_length: 0 };
        let (file, file_length) = (Arc::clone(&writer.file), writer.file.get_length()?);
        if file_length < length {
            writer.restore_length()?;
        }
        let mut reader = FrameReader::new(&*file, key, |_| true);
        let mut is_intact = reader.read_frames(start_offset..length, &mut replay_frame)?;
        while let Some((offset, frame)) = reader.read_next_frame(writer.length..file_length)? {
            // A frame is written only once all earlier ones are durable, whatever the watermark is.
            if offset > writer.length {
                report_gap(writer.length..offset);
                is_intact = false;
            }
            // After a failed fsync, Linux keeps the pages readable but no longer dirty.
            file.write_at(offset, &frame.0)?;
            file.sync()?;
            replay_frame(offset, &frame)?;
            writer.length = offset + frame.get_length();
        }
        if !reader.is_readable(writer.length..file_length)? {
            // The watermark may be too low, so these bytes may have held acknowledged commits.
            report_gap(writer.length..file_length);
            (writer.length, is_intact) = (file_length, false);
            file.sync()?;
        } else if writer.length < file_length {
            let mut header = [0; FRAME_HEADER_LENGTH];
            if file.read_at(writer.length, &mut header).is_err() || header != [0; _] {
                tracing::warn!(offset = writer.length, "discarding an interrupted log write");
            }
            file.set_length(writer.length)?;
            file.sync()?;
        }
        writer.write_watermark()?;
        Ok((writer, is_intact && file_length >= length))
    }

    /// Appends a frame that has at least one item, makes it durable and returns its offset. After
    /// [`StorageError::DamagedLog`], the frame may be committed again after [`Self::restore_length`].
    pub fn commit_frame(&mut self, frame: &mut Frame) -> Result<u64, StorageError> {
        let offset = self.length;
        if frame.get_length() > u32::MAX.into() {
            return Err(io::Error::other("a commit exceeds 4 GiB").into());
        }
        self.check_length()?;
        let payload = &mut frame.0[FRAME_HEADER_LENGTH..];
        let tag = self.key.compute_tag(offset, payload.len() as u64);
        payload[..TAG_LENGTH].copy_from_slice(&tag);
        let header = frame.compute_header(offset);
        frame.0[..FRAME_HEADER_LENGTH].copy_from_slice(&header);
        self.file.write_at(offset, &frame.0)?;
        self.file.sync()?;
        self.length += frame.get_length();
        self.reserve_length = self.reserve_length.saturating_sub(frame.get_length());
        self.check_length()?;
        Ok(offset)
    }

    pub fn get_reserve_length(&self) -> u64 {
        self.reserve_length
    }

    /// Adds `length` durable zeros to the reserve.
    pub fn extend_reserve(&mut self, length: usize) -> Result<(), StorageError> {
        self.check_length()?;
        self.file.write_at(self.length + self.reserve_length, &vec![0; length])?;
        self.reserve_length += length as u64;
        Ok(self.file.sync()?)
    }

    /// Ends the file with its last frame, unless its length is wrong.
    pub fn discard_reserve(mut self) -> io::Result<()> {
        if self.check_length().is_ok() && self.reserve_length > 0 {
            self.file.set_length(self.length)?;
        }
        Ok(())
    }

    /// Fails if another process has truncated, extended or deleted the log.
    fn check_length(&mut self) -> Result<(), StorageError> {
        let (expected, actual) = (self.length + self.reserve_length, self.file.get_length()?);
        self.reserve_length = self.reserve_length.min(actual.saturating_sub(self.length));
        if actual < self.length {
            return Err(StorageError::describe_damage(actual, "it was truncated or deleted"));
        }
        if actual > expected {
            return Err(StorageError::ExtendedLog { expected, actual });
        }
        Ok(())
    }

    /// Fills the lost end of the log with zeros.
    pub fn restore_length(&self) -> io::Result<()> {
        tracing::error!(expected_length = self.length, "the log was truncated or deleted");
        self.sync_watermark()?;
        self.file.set_length(self.length)?;
        self.file.sync()
    }

    /// Makes the watermark durable. A start finds the frames after damage only below it.
    pub fn sync_watermark(&self) -> io::Result<()> {
        self.write_watermark()?;
        self.watermark_file.sync()
    }

    /// Records that every frame so far is durable.
    pub fn write_watermark(&self) -> io::Result<()> {
        let watermark = (self.length, compute_checksum(&self.length, &[]));
        self.watermark_file.write_at(0, &encode_value(&watermark))
    }
}

/// Returns 0 if the file is unreadable, or was lost or torn, as it may be in a power loss.
fn read_watermark(file: &dyn DiskFile) -> io::Result<u64> {
    let mut bytes = [0; WATERMARK_LENGTH];
    if ignore_damage(file.read_at(0, &mut bytes).map(Some))?.is_none() {
        return Ok(0);
    }
    let (length, checksum): (u64, u32) = borsh::from_slice(&bytes)?;
    Ok(if checksum == compute_checksum(&length, &[]) { length } else { 0 })
}
