//! Converts a bitmap of rows to a list of their indexes.

use crate::backend::{Backend, Word, dispatch};

/// The number of rows in a block, whose weights a pass over lists of rows keeps in the L2 cache.
pub const BLOCK_LENGTH: usize = 2048;

/// For each byte, the positions of its set bits.
static BIT_POSITIONS: [[u16; 8]; 256] = {
    let (mut table, mut byte) = ([[0; 8]; 256], 0usize);
    while byte < 256 {
        let (mut bits, mut count) = (byte, 0);
        while bits != 0 {
            table[byte][count] = bits.trailing_zeros() as u16;
            (bits, count) = (bits & (bits - 1), count + 1);
        }
        byte += 1;
    }
    table
};

/// The memory of one list, and of the entries that a kernel writes past its end.
pub struct RowListBuffer([u16; BLOCK_LENGTH + 64]);

impl Default for RowListBuffer {
    fn default() -> Self {
        Self([0; _])
    }
}

impl RowListBuffer {
    /// Returns the positions of the set bits of `bitmap`, in ascending order. It has the bytes of `u64`
    /// words, in any alignment.
    pub fn list_rows(&mut self, backend: Backend, bitmap: &[[u8; 8]; BLOCK_LENGTH / 64]) -> &[u16] {
        let count = dispatch!(backend, W => W::run(
            #[inline(always)]
            || {
                let mut nonzero_words = 0u32;
                for (index, &word) in bitmap.iter().enumerate() {
                    nonzero_words |= u32::from(word != [0; 8]) << index;
                }
                let mut count = 0;
                while nonzero_words != 0 {
                    let index = nonzero_words.trailing_zeros() as usize;
                    nonzero_words &= nonzero_words - 1;
                    let outputs = self.0[count % BLOCK_LENGTH..].first_chunk_mut().expect("the buffer has slack");
                    let word = u64::from_ne_bytes(bitmap[index]);
                    W::write_set_bits(word, 64 * index as u16, outputs);
                    count += word.count_ones() as usize;
                }
                count
            },
        ));
        &self.0[..count]
    }
}

/// Implements [`Word::write_set_bits`] with one table lookup for each byte.
#[inline(always)]
pub(crate) fn write_set_bits_by_table(word: u64, first_position: u16, outputs: &mut [u16; 64]) {
    let (mut bases, mut count) = ([first_position; 8], 0);
    for byte in word.to_le_bytes() {
        let positions = &BIT_POSITIONS[usize::from(byte)];
        outputs[count..][..8]
            .copy_from_slice(&std::array::from_fn::<_, 8, _>(|k| positions[k] + bases[k]));
        count += byte.count_ones() as usize;
        bases = bases.map(|base| base + 8);
    }
}
