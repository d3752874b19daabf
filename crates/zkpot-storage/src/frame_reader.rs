//! Reads the frames of a log that may be damaged.
//!
//! A frame without a [tag](super::frame_tag), as releases up to 0.3 wrote it, is accepted only where
//! the previous frame or the pruned prefix is known to end. A search accepts only tagged frames, and
//! takes linear time.

use std::io;
use std::ops::Range;

use borsh::BorshDeserialize;
use zkpot_ledger::{Round, TransactionId};

use super::StorageError;
use super::disk::DiskFile;
use super::frame_tag::{FrameKey, TAG_LENGTH, TAG_PREFIX};
use super::items::is_decodable;
use super::log::{FRAME_HEADER_LENGTH, Frame, Key, compute_checksum, ignore_damage};

const MAX_ITEM_HEADER_LENGTH: usize = 1 + size_of::<(Round, TransactionId)>() + size_of::<u32>();
const TAGGED_HEADER_LENGTH: usize = FRAME_HEADER_LENGTH + TAG_LENGTH;
/// The bytes that the search for a frame reads at once, and skips if they are unreadable.
const SEARCH_CHUNK_LENGTH: usize = 64 << 10;

pub(super) struct FrameReader<'a> {
    file: &'a dyn DiskFile,
    key: &'a FrameKey,
    /// Gets the length of each read after damage, and returns `false` to interrupt.
    pause_after: Box<dyn FnMut(u64) -> bool + 'a>,
}

impl<'a> FrameReader<'a> {
    pub fn new(
        file: &'a dyn DiskFile,
        key: &'a FrameKey,
        pause_after: impl FnMut(u64) -> bool + 'a,
    ) -> Self {
        Self { file, key, pause_after: Box::new(pause_after) }
    }

    /// Passes each valid frame in `range` to `visit_frame` with its offset. Returns whether the
    /// range has no other bytes. `end` must be the end of a frame.
    pub fn read_frames(
        &mut self,
        Range { start: mut offset, end }: Range<u64>,
        mut visit_frame: impl FnMut(u64, &Frame) -> Result<(), StorageError>,
    ) -> Result<bool, StorageError> {
        let mut is_intact = true;
        while offset < end {
            let next = self.read_first_frame(offset..end, true)?;
            let next_offset = next.as_ref().map_or(end, |(next_offset, _)| *next_offset);
            if next_offset > offset {
                report_gap(offset..next_offset);
                is_intact = false;
            }
            let Some((_, frame)) = next else { break };
            visit_frame(next_offset, &frame)?;
            offset = next_offset + frame.get_length();
        }
        Ok(is_intact)
    }

    /// Returns the first valid frame in `range`, with its offset. `start` must not be within a frame.
    pub fn read_next_frame(&mut self, range: Range<u64>) -> io::Result<Option<(u64, Frame)>> {
        self.read_first_frame(range, false)
    }

    /// `is_committed` means that the range contains neither the reserve nor an interrupted write.
    fn read_first_frame(
        &mut self,
        Range { start, end }: Range<u64>,
        is_committed: bool,
    ) -> io::Result<Option<(u64, Frame)>> {
        let mut next_offset = Some(start);
        while let Some(offset) = next_offset {
            if let Some(frame) = self.read_frame(offset..end)? {
                return Ok(Some((offset, frame)));
            }
            next_offset = self.skip_untagged_frame(offset..end, is_committed)?;
        }
        self.find_frame(start + 1..end)
    }

    fn read_frame(&self, Range { start, end }: Range<u64>) -> io::Result<Option<Frame>> {
        let frame = ignore_damage(Frame::read(self.file, self.key, start, end))?;
        // A bank can make the checksum match after damage to the lengths that it has predicted.
        Ok(frame.filter(|frame| frame.has_tag() || has_valid_items(frame)))
    }

    /// Returns whether `range` begins with a frame that has no tag, or with damage.
    pub fn lacks_tag(&mut self, range: Range<u64>) -> io::Result<bool> {
        let header = self.read_prefix(range.clone(), TAGGED_HEADER_LENGTH)?.unwrap_or_default();
        let payload = header.get(FRAME_HEADER_LENGTH..).unwrap_or_default();
        Ok(!range.is_empty() && !payload.starts_with(&TAG_PREFIX))
    }

    /// Returns whether no sector or segment of `range` is lost.
    pub fn is_readable(&mut self, Range { start, end }: Range<u64>) -> io::Result<bool> {
        for offset in (start..end).step_by(SEARCH_CHUNK_LENGTH) {
            if self.read_prefix(offset..end, SEARCH_CHUNK_LENGTH)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the first tagged frame in `range`.
    fn find_frame(&mut self, Range { start, end }: Range<u64>) -> io::Result<Option<(u64, Frame)>> {
        for chunk_offset in (start..end).step_by(SEARCH_CHUNK_LENGTH) {
            // The chunks overlap, so that every header is within one of them with its tag.
            let max_length = SEARCH_CHUNK_LENGTH + TAGGED_HEADER_LENGTH - 1;
            let Some(chunk) = self.read_prefix(chunk_offset..end, max_length)? else { continue };
            let tags = chunk.get(FRAME_HEADER_LENGTH..).unwrap_or_default();
            for index in memchr::memmem::find_iter(tags, &TAG_PREFIX) {
                let (offset, length) =
                    (chunk_offset + index as u64, u64::deserialize(&mut &chunk[index..])?);
                if tags[index..].starts_with(&self.key.compute_tag(offset, length))
                    && let Some(frame) = self.read_frame(offset..end)?
                {
                    return Ok(Some((offset, frame)));
                }
            }
        }
        Ok(None)
    }

    /// Returns the end of the damaged frame at `start`, if it has no tag and that end is unambiguous.
    ///
    /// A damaged length could point into a value. So the checksum must match at the end of no item, as
    /// it would if only the length were damaged. Every value up to that length must also decode, with
    /// its whole proof, if necessary after the change of one byte that makes the checksum match.
    ///
    /// A damaged item header could lead to a match within a value. So a match is the end only if it
    /// is the only one, every value before it decodes, and the length points to neither a valid frame
    /// nor the end of a committed range.
    fn skip_untagged_frame(
        &mut self,
        Range { start, end }: Range<u64>,
        is_committed: bool,
    ) -> io::Result<Option<u64>> {
        let header = self.read_prefix(start..end, TAGGED_HEADER_LENGTH)?.unwrap_or_default();
        let (mut remainder, mut offset) = (&header[..], start + FRAME_HEADER_LENGTH as u64);
        let Ok((length, checksum)) = <(u64, u32)>::deserialize(&mut remainder) else {
            return Ok(None);
        };
        if remainder.starts_with(&TAG_PREFIX) || length == 0 {
            return Ok(None);
        }
        let (frame_end, mut matching_end) = (offset.saturating_add(length), None);
        let mut hasher = crc32fast::Hasher::new_with_initial(compute_checksum(&start, &[]));
        while let Some(item_end) = self.find_item_end(offset..end)? {
            for chunk_offset in (offset..item_end).step_by(SEARCH_CHUNK_LENGTH) {
                match self.read_prefix(chunk_offset..item_end, SEARCH_CHUNK_LENGTH)? {
                    Some(chunk) => hasher.update(&chunk),
                    None => return Ok(None),
                }
            }
            if hasher.clone().finalize() == checksum && matching_end.replace(item_end).is_some() {
                return Ok(None);
            }
            offset = item_end;
        }
        if matching_end.is_none() {
            let is_length_intact = frame_end <= end
                && (self.read_damaged_frame(start..frame_end)?).is_some_and(|frame| {
                    has_valid_items(&frame) || frame.can_be_corrected(start, has_valid_items)
                });
            return Ok(is_length_intact.then_some(frame_end));
        }
        let is_length_damaged = is_committed
            && (frame_end > end || (frame_end < end && self.read_frame(frame_end..end)?.is_none()));
        let Some(matching_end) = matching_end.filter(|_| is_length_damaged) else {
            return Ok(None);
        };
        Ok(self
            .read_damaged_frame(start..matching_end)?
            .filter(has_valid_items)
            .map(|_| matching_end))
    }

    /// Returns the bytes of `range`, unless they are unreadable or too many for a frame.
    fn read_damaged_frame(&mut self, range: Range<u64>) -> io::Result<Option<Frame>> {
        let Ok(length) = u32::try_from(range.end - range.start) else { return Ok(None) };
        if !(self.pause_after)(length.into()) {
            return Err(io::ErrorKind::Interrupted.into());
        }
        ignore_damage(Frame::read_unchecked(self.file, range).map(Some))
    }

    /// Returns the end of the item at `start`, if that is the start of one which fits into `range`.
    fn find_item_end(&mut self, Range { start, end }: Range<u64>) -> io::Result<Option<u64>> {
        let header = self.read_prefix(start..end, MAX_ITEM_HEADER_LENGTH)?.unwrap_or_default();
        let mut remainder = &header[..];
        let Ok((_, length @ 1..)) = <(Key, u32)>::deserialize(&mut remainder) else {
            return Ok(None);
        };
        let item_end = start + (header.len() - remainder.len()) as u64 + u64::from(length);
        Ok((item_end <= end).then_some(item_end))
    }

    /// Returns the first `max_length` bytes of `range`, or `None` if they are unreadable.
    fn read_prefix(&mut self, range: Range<u64>, max_length: usize) -> io::Result<Option<Vec<u8>>> {
        let length = range.end.saturating_sub(range.start).min(max_length as u64);
        let mut bytes = vec![0; length as usize];
        let result = ignore_damage(self.file.read_at(range.start, &mut bytes).map(Some))?;
        match (self.pause_after)(result.map_or(0, |()| length)) {
            true => Ok(result.map(|()| bytes)),
            false => Err(io::ErrorKind::Interrupted.into()),
        }
    }
}

fn has_valid_items(frame: &Frame) -> bool {
    frame.parse_items(0).is_ok_and(|items| items.iter().all(is_decodable))
}

pub(super) fn report_gap(Range { start, end }: Range<u64>) {
    tracing::error!(offset = start, length = end - start, "skipping damage in the log");
}
