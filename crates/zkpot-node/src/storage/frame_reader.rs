//! Reads the frames of a log that may be damaged.
//!
//! A frame without a [tag](super::frame_tag), as releases up to 0.3 wrote it, is accepted only where
//! the previous frame is known to end. A search accepts only tagged frames, and takes linear time.

use std::io;
use std::ops::Range;

use borsh::BorshDeserialize;
use zkpot_ledger::{Round, TransactionId};

use super::StorageError;
use super::disk::DiskFile;
use super::frame_tag::{FrameKey, TAG_LENGTH, TAG_PREFIX};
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
    /// range has no other bytes.
    pub fn read_frames(
        &mut self,
        Range { start: mut offset, end }: Range<u64>,
        mut visit_frame: impl FnMut(u64, &Frame) -> Result<(), StorageError>,
    ) -> Result<bool, StorageError> {
        let mut is_intact = true;
        while offset < end {
            let next = self.read_next_frame(offset..end)?;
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
    pub fn read_next_frame(
        &mut self,
        Range { start, end }: Range<u64>,
    ) -> io::Result<Option<(u64, Frame)>> {
        let mut next_offset = Some(start);
        while let Some(offset) = next_offset {
            if let Some(frame) = ignore_damage(Frame::read(self.file, self.key, offset, end))? {
                return Ok(Some((offset, frame)));
            }
            next_offset = self.skip_untagged_frame(offset..end)?;
        }
        self.find_frame(start + 1..end)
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
                    && let Some(frame) =
                        ignore_damage(Frame::read(self.file, self.key, offset, end))?
                {
                    return Ok(Some((offset, frame)));
                }
            }
        }
        Ok(None)
    }

    /// Returns the end of the damaged frame at `start`, if it has no tag and its length is intact.
    ///
    /// A damaged length could point into a value. So an item must end there, and the checksum must
    /// match at the end of no item, as it would if only the length were damaged.
    fn skip_untagged_frame(&mut self, Range { start, end }: Range<u64>) -> io::Result<Option<u64>> {
        let header = self.read_prefix(start..end, TAGGED_HEADER_LENGTH)?.unwrap_or_default();
        let (mut remainder, mut offset) = (&header[..], start + FRAME_HEADER_LENGTH as u64);
        let Ok((length, checksum)) = <(u64, u32)>::deserialize(&mut remainder) else {
            return Ok(None);
        };
        if remainder.starts_with(&TAG_PREFIX) || !(1..=end - offset).contains(&length) {
            return Ok(None);
        }
        let (frame_end, mut is_item_end) = (offset + length, false);
        let mut hasher = crc32fast::Hasher::new_with_initial(compute_checksum(&start, &[]));
        while let Some(item_end) = self.find_item_end(offset..end)? {
            for chunk_offset in (offset..item_end).step_by(SEARCH_CHUNK_LENGTH) {
                match self.read_prefix(chunk_offset..item_end, SEARCH_CHUNK_LENGTH)? {
                    Some(chunk) => hasher.update(&chunk),
                    None => return Ok(None),
                }
            }
            if hasher.clone().finalize() == checksum {
                return Ok(None);
            }
            (offset, is_item_end) = (item_end, is_item_end || item_end == frame_end);
        }
        Ok(is_item_end.then_some(frame_end))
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

pub(super) fn report_gap(Range { start, end }: Range<u64>) {
    tracing::error!(offset = start, length = end - start, "skipping damage in the log");
}
