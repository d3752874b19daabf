//! Proves entries of an encoded record without decoding the others. See `journal/record-indexes.md`.
//!
//! The entries form *blocks* of [`RECORD_BLOCK_LENGTH`], each of which is a subtree of the record's Merkle
//! tree. An index has these parts, whose offsets follow from the record's entry count:
//!
//! | Part | Content |
//! | --- | --- |
//! | [`Summary`] | the lengths of the last two parts, and the applied change |
//! | [`BlockRow`]s | one for each block |
//! | tree | the levels from the blocks' roots to the record's root |
//! | banks | for each bank id, the index of its ranked entry, as a `u32` |
//! | bitmap | the bytes of [`RankedBanks`] |

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::{
    compute_root, compute_root_from_path, list_range_sibling_positions, list_sibling_positions,
};
use crate::{
    BankEvidence, BankId, BankResult, ChangeProof, ChangeResult, Digest, Entry, EntryPage,
    FinalHeader, InclusionProof, MerkleTree, Outcome, RankedBanks, Record, TransactionId,
};

/// The entries in a block, a power of two. A result hashes this many entries, and the index has 108 bytes for as many.
pub const RECORD_BLOCK_LENGTH: usize = 32;
const SUMMARY_LENGTH: usize = 12;
const ROW_LENGTH: usize = 44;
const DIGEST_LENGTH: usize = 32;
/// The absence of an index or a length.
const NONE: u32 = u32::MAX;

#[derive(BorshSerialize, BorshDeserialize)]
struct Summary {
    bank_count: u32,
    /// [`NONE`] if the header commits to no bitmap.
    bitmap_length: u32,
    applied_change_index: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct BlockRow {
    /// The position of the block in the record's Borsh encoding.
    offset: u32,
    length: u32,
    /// The entries of all earlier blocks that are not submissions.
    earlier_other_count: u32,
    first_id: TransactionId,
}

/// Bytes with random access.
pub trait ByteSource {
    /// Returns the `length` bytes from `offset` on.
    fn read_bytes(&self, offset: usize, length: usize) -> io::Result<Vec<u8>>;
}

impl ByteSource for Vec<u8> {
    fn read_bytes(&self, offset: usize, length: usize) -> io::Result<Vec<u8>> {
        let bytes = self.get(offset..offset.saturating_add(length));
        bytes.map(<[u8]>::to_vec).ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
    }
}

impl Record {
    /// Returns the index for an [`IndexedRecord`]. `max_bank_count` is the number of present and former
    /// banks in this round or any later one.
    pub fn build_index(&self, max_bank_count: usize) -> io::Result<Vec<u8>> {
        let to_u32 = |value: usize| u32::try_from(value).map_err(io::Error::other);
        let (mut rows, mut roots, mut other_count) = (Vec::new(), Vec::new(), 0);
        let mut offset = borsh::object_length(&(&self.header, self.header.entry_count))?;
        for block in self.entries.chunks(RECORD_BLOCK_LENGTH) {
            let length = block.iter().map(borsh::object_length).sum::<io::Result<usize>>()?;
            rows.push(BlockRow {
                offset: to_u32(offset)?,
                length: to_u32(length)?,
                earlier_other_count: to_u32(other_count)?,
                first_id: block[0].header.compute_id(),
            });
            roots.push(compute_root(block.iter().map(Entry::compute_leaf).collect()));
            offset += length;
            other_count += block.iter().filter(|entry| !is_submission(entry)).count();
        }
        let (mut ranked_indexes, mut applied_change_index) = (Vec::new(), NONE);
        for (index, entry) in (0..).zip(&self.entries) {
            match entry.outcome {
                Outcome::Scored { bank, rank: Some(_), .. } => {
                    ranked_indexes.resize(ranked_indexes.len().max(bank as usize + 1), NONE);
                    ranked_indexes[bank as usize] = index;
                }
                Outcome::Change(ChangeResult::Applied) => applied_change_index = index,
                _ => {}
            }
        }
        let bitmap = RankedBanks::from_record(self, max_bank_count).map(|bitmap| bitmap.0);
        let mut bytes = borsh::to_vec(&Summary {
            bank_count: to_u32(ranked_indexes.len())?,
            bitmap_length: bitmap.as_ref().map_or(Ok(NONE), |bitmap| to_u32(bitmap.len()))?,
            applied_change_index,
        })?;
        rows.iter().try_for_each(|row| row.serialize(&mut bytes))?;
        bytes.extend(MerkleTree::from_leaves(roots).iterate_nodes().flat_map(|node| node.0));
        bytes.extend(ranked_indexes.into_iter().flat_map(u32::to_le_bytes));
        bytes.extend(bitmap.unwrap_or_default());
        Ok(bytes)
    }
}

/// A record's Borsh encoding with its index. Each block that is read is checked against the header, so
/// only the index needs a checksum.
pub struct IndexedRecord<'a> {
    final_header: &'a FinalHeader,
    record: &'a dyn ByteSource,
    index: &'a dyn ByteSource,
    /// The last one that was read.
    block: Option<Block>,
}

struct Block {
    number: usize,
    entries: Vec<Entry>,
    earlier_other_count: usize,
    tree: MerkleTree,
    /// The siblings of the block's root and of its ancestors.
    upper_path: Vec<Digest>,
}

impl<'a> IndexedRecord<'a> {
    /// Reads nothing yet. `index` is the result of [`Record::build_index`].
    pub fn new(
        final_header: &'a FinalHeader,
        record: &'a dyn ByteSource,
        index: &'a dyn ByteSource,
    ) -> Self {
        Self { final_header, record, index, block: None }
    }

    /// Returns the entry at `index`, if the record has that many.
    pub fn read_entry(&mut self, index: usize) -> io::Result<Option<&Entry>> {
        if index >= self.count_entries() {
            return Ok(None);
        }
        Ok(self.load_block(index / RECORD_BLOCK_LENGTH)?.entries.get(index % RECORD_BLOCK_LENGTH))
    }

    /// Returns the proof of the entry at `index`, if the record has that many.
    pub fn prove_entry(&mut self, index: usize) -> io::Result<Option<InclusionProof>> {
        let Some(entry) = self.read_entry(index)?.cloned() else { return Ok(None) };
        let Block { tree, upper_path, .. } = self.load_block(index / RECORD_BLOCK_LENGTH)?;
        let path = [&tree.get_path(index % RECORD_BLOCK_LENGTH)[..], upper_path].concat();
        let final_header = self.final_header.clone();
        Ok(Some(InclusionProof { final_header, entry, entry_index: index as u32, path }))
    }

    /// Returns the entries of those of `blocks` that the record has.
    pub fn prove_page(&self, blocks: Range<usize>) -> io::Result<EntryPage> {
        let blocks = blocks.start..blocks.end.min(self.count_blocks());
        let mut page = EntryPage { entries: Vec::new(), siblings: Vec::new() };
        for number in blocks.clone() {
            page.entries.extend(self.read_block(number)?.entries);
        }
        if !blocks.is_empty() {
            for position in list_range_sibling_positions(blocks, self.count_blocks()) {
                page.siblings.push(self.read_value(self.get_node_offset(position), DIGEST_LENGTH)?);
            }
        }
        Ok(page)
    }

    /// Returns the index of the entry of `id`, or else the number of entries with a lower id.
    pub fn find_id(&mut self, id: TransactionId) -> io::Result<Result<usize, usize>> {
        let Some(number) = self.find_last_block(|row| row.first_id <= id)? else {
            return Ok(Err(0));
        };
        let (entries, first_index) =
            (&self.load_block(number)?.entries, number * RECORD_BLOCK_LENGTH);
        let result = entries.binary_search_by_key(&id, |entry| entry.header.compute_id());
        Ok(result.map(|index| first_index + index).map_err(|index| first_index + index))
    }

    /// Returns the index of the entry that `other_count` other entries precede, of those that are not
    /// submissions.
    pub fn find_non_submission(&mut self, other_count: usize) -> io::Result<Option<usize>> {
        let search_block = |block: &Block| {
            let indexes = (block.number * RECORD_BLOCK_LENGTH..).zip(&block.entries);
            let mut others = indexes.filter(|(_, entry)| !is_submission(entry));
            Some(others.nth(other_count.checked_sub(block.earlier_other_count)?)?.0)
        };
        if let Some(index) = self.block.as_ref().and_then(search_block) {
            return Ok(Some(index));
        }
        match self.find_last_block(|row| row.earlier_other_count as usize <= other_count)? {
            Some(number) => Ok(search_block(self.load_block(number)?)),
            None => Ok(None),
        }
    }

    /// Returns the proof of the configuration that the record schedules, if there is one.
    pub fn prove_applied_change(&mut self) -> io::Result<Option<ChangeProof>> {
        let Summary { applied_change_index, .. } = self.read_value(0, SUMMARY_LENGTH)?;
        let proof = self.prove_entry(applied_change_index as usize)?.map(ChangeProof::from);
        let scheduled_hash = self.final_header.header.scheduled_configuration_hash;
        Ok(proof.or_else(|| {
            scheduled_hash.map(|_| ChangeProof::from_header(self.final_header.clone()))
        }))
    }

    /// Returns the ranked entry of `bank_id`, or the evidence that it has none.
    pub fn prove_bank_result(&mut self, bank_id: BankId) -> io::Result<BankResult> {
        let Summary { bank_count, bitmap_length, .. } = self.read_value(0, SUMMARY_LENGTH)?;
        let banks_offset = self.get_node_offset(MerkleTree::count_nodes(self.count_blocks()));
        let get_bank_offset = |bank_id: BankId| banks_offset + bank_id as usize * size_of::<u32>();
        let ranked_index = match bank_id < bank_count {
            true => self.read_value(get_bank_offset(bank_id), size_of::<u32>())?,
            false => NONE,
        };
        let evidence = match self.prove_entry(ranked_index as usize)? {
            Some(InclusionProof { entry, entry_index, path, .. }) => {
                BankEvidence::Ranked { entry: Box::new(entry), entry_index, path }
            }
            None if bitmap_length == NONE => BankEvidence::Unproven,
            None => BankEvidence::Absent(RankedBanks(
                self.index.read_bytes(get_bank_offset(bank_count), bitmap_length as usize)?,
            )),
        };
        Ok(BankResult { header: self.final_header.header.clone(), evidence })
    }

    fn count_entries(&self) -> usize {
        self.final_header.header.entry_count as usize
    }

    fn count_blocks(&self) -> usize {
        self.count_entries().div_ceil(RECORD_BLOCK_LENGTH)
    }

    fn get_node_offset(&self, position: usize) -> usize {
        SUMMARY_LENGTH + self.count_blocks() * ROW_LENGTH + position * DIGEST_LENGTH
    }

    fn read_value<T: BorshDeserialize>(&self, offset: usize, length: usize) -> io::Result<T> {
        borsh::from_slice(&self.index.read_bytes(offset, length)?)
    }

    fn read_row(&self, number: usize) -> io::Result<BlockRow> {
        self.read_value(SUMMARY_LENGTH + number * ROW_LENGTH, ROW_LENGTH)
    }

    /// Returns the last of the leading blocks that satisfy `is_match`.
    fn find_last_block(&self, is_match: impl Fn(&BlockRow) -> bool) -> io::Result<Option<usize>> {
        let mut candidates = 0..self.count_blocks();
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end);
            match is_match(&self.read_row(middle)?) {
                true => candidates.start = middle + 1,
                false => candidates.end = middle,
            }
        }
        Ok(candidates.start.checked_sub(1))
    }

    fn load_block(&mut self, number: usize) -> io::Result<&Block> {
        let block = self.block.take().filter(|block| block.number == number);
        let block = block.map_or_else(|| self.read_block(number), Ok)?;
        Ok(self.block.insert(block))
    }

    fn read_block(&self, number: usize) -> io::Result<Block> {
        let BlockRow { offset, length, earlier_other_count, .. } = self.read_row(number)?;
        let bytes = self.record.read_bytes(offset as usize, length as usize)?;
        let (mut reader, block_count) = (&bytes[..], self.count_blocks());
        let entries =
            (number * RECORD_BLOCK_LENGTH..self.count_entries()).take(RECORD_BLOCK_LENGTH);
        let entries: Vec<_> =
            entries.map(|_| Entry::deserialize(&mut reader)).collect::<io::Result<_>>()?;
        let upper_path: Vec<Digest> = list_sibling_positions(number, block_count)
            .map(|position| self.read_value(self.get_node_offset(position), DIGEST_LENGTH))
            .collect::<io::Result<_>>()?;
        let tree = MerkleTree::from_leaves(entries.iter().map(Entry::compute_leaf).collect());
        let root =
            compute_root_from_path(tree.get_root(), number as u32, block_count as u32, &upper_path);
        if root != Some(self.final_header.header.entries_root) {
            let message = format!("block {number} of the record does not match entries_root");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let earlier_other_count = earlier_other_count as usize;
        Ok(Block { number, entries, earlier_other_count, tree, upper_path })
    }
}

fn is_submission(entry: &Entry) -> bool {
    entry.header.get_submission().is_some()
}
