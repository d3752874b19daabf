//! A systematic Reed-Solomon code of up to 256 pieces, for the archive and for relays.

mod engine;

use std::cell::Cell;

use reed_solomon_simd::rate::{DecoderWork, DefaultRateDecoder, RateDecoder};

use self::engine::ShortCodeEngine;

/// The most pieces of a code.
pub const MAX_PIECE_COUNT: usize = 256;

/// A thread keeps the decoder's memory after data of up to this length.
const MAX_REUSED_LENGTH: usize = 1 << 20;

thread_local! {
    static DECODER_WORK: Cell<Option<DecoderWork>> = const { Cell::new(None) };
}

/// A code whose first `data_count` pieces are the data itself. Any `data_count` pieces restore it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ErasureCode {
    data_count: usize,
    recovery_count: usize,
    piece_length: usize,
}

impl ErasureCode {
    /// Returns the code of `piece_count` pieces with `piece_length` bytes each.
    ///
    /// # Panics
    ///
    /// Unless 1 ≤ `data_count` ≤ `piece_count` ≤ [`MAX_PIECE_COUNT`], and `piece_length` is even and positive.
    pub fn new(data_count: usize, piece_count: usize, piece_length: usize) -> Self {
        assert!(
            (1..=piece_count).contains(&data_count) && piece_count <= MAX_PIECE_COUNT,
            "data_count is {data_count} and piece_count {piece_count}, expected 1 to {MAX_PIECE_COUNT} in order"
        );
        assert!(
            piece_length > 0 && piece_length.is_multiple_of(2),
            "piece_length is {piece_length}, expected a positive even number"
        );
        Self { data_count, recovery_count: piece_count - data_count, piece_length }
    }

    /// Returns the pieces of `data`, which is padded with zeros.
    ///
    /// # Panics
    ///
    /// If `data` is longer than the data pieces.
    pub fn encode_pieces(self, data: &[u8]) -> Vec<Vec<u8>> {
        let Self { data_count, recovery_count, piece_length } = self;
        let (length, capacity) = (data.len(), data_count * piece_length);
        assert!(length <= capacity, "data has {length} bytes, expected at most {capacity}");
        let mut pieces: Vec<_> = data.chunks(piece_length).map(<[u8]>::to_vec).collect();
        pieces.resize(data_count, Vec::new());
        pieces.iter_mut().for_each(|piece| piece.resize(piece_length, 0));
        if recovery_count > 0 {
            let recovery = reed_solomon_simd::encode(data_count, recovery_count, &pieces);
            pieces.extend(recovery.expect("the library supports every count and even length"));
        }
        pieces
    }

    /// Returns the padded data, or `None` if `pieces` has too few entries, a repeated or unknown index, or a
    /// wrong length. A piece with wrong bytes gives wrong data.
    pub fn decode_pieces<'a>(
        self,
        pieces: impl IntoIterator<Item = (usize, &'a [u8])>,
    ) -> Option<Vec<u8>> {
        let Self { data_count, recovery_count, piece_length } = self;
        let mut slots = vec![None; data_count + recovery_count];
        for (index, piece) in pieces {
            if piece.len() != piece_length || slots.get_mut(index)?.replace(piece).is_some() {
                return None;
            }
        }
        if slots.iter().flatten().count() < data_count {
            return None;
        }
        let (data_slots, recovery_slots) = slots.split_at(data_count);
        if let Some(data_pieces) = data_slots.iter().copied().collect::<Option<Vec<_>>>() {
            return Some(data_pieces.concat());
        }
        let (engine, work) = (ShortCodeEngine::default(), DECODER_WORK.take());
        let mut decoder =
            DefaultRateDecoder::new(data_count, recovery_count, piece_length, engine, work).ok()?;
        for (index, piece) in enumerate_present(data_slots) {
            decoder.add_original_shard(index, piece).ok()?;
        }
        for (index, piece) in enumerate_present(recovery_slots) {
            decoder.add_recovery_shard(index, piece).ok()?;
        }
        let restored = decoder.decode().ok()?;
        let get_piece = |index: usize| data_slots[index].or(restored.restored_original(index));
        let data = (0..data_count).map(get_piece).collect::<Option<Vec<_>>>()?.concat();
        drop(restored);
        if data.len() <= MAX_REUSED_LENGTH {
            DECODER_WORK.set(Some(decoder.into_parts().1));
        }
        Some(data)
    }
}

fn enumerate_present<'a>(slots: &[Option<&'a [u8]>]) -> impl Iterator<Item = (usize, &'a [u8])> {
    slots.iter().enumerate().filter_map(|(index, slot)| Some((index, (*slot)?)))
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn restores_the_data_of_every_code_size_from_random_and_extreme_subsets() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for piece_count in 1..=MAX_PIECE_COUNT {
            let random_count = rng.random_range(1..=piece_count);
            let usual_counts = [piece_count.div_ceil(3), (3 * piece_count).div_ceil(5)];
            for data_count in [1, random_count, piece_count].into_iter().chain(usual_counts) {
                let piece_length = 2 * rng.random_range(1..70);
                let code = ErasureCode::new(data_count, piece_count, piece_length);
                let data = Vec::from_iter((0..data_count * piece_length).map(|_| rng.random()));
                let pieces = code.encode_pieces(&data);
                let mut shuffled = Vec::from_iter(0..piece_count);
                shuffled.shuffle(&mut rng);
                let subsets = [
                    shuffled[..data_count].to_vec(),
                    shuffled[..rng.random_range(data_count..=piece_count)].to_vec(),
                    (piece_count - data_count..piece_count).collect(),
                    (1..=data_count).map(|index| index % piece_count).collect(),
                ];
                for indices in subsets {
                    let subset = indices.iter().map(|&index| (index, &pieces[index][..]));
                    assert_eq!(code.decode_pieces(subset).as_ref(), Some(&data), "{code:?}");
                }
            }
        }
    }

    #[test]
    fn refuses_too_few_repeated_unknown_and_truncated_pieces() {
        let code = ErasureCode::new(2, 4, 6);
        let pieces = code.encode_pieces(b"twelve bytes");
        let (first, last) = (&pieces[0][..], &pieces[3][..]);
        assert_eq!(code.decode_pieces([(0, first), (3, last)]).unwrap(), b"twelve bytes");
        assert_eq!(code.decode_pieces([(3, last)]), None);
        for second in [(3, last), (4, first), (0, &first[..4])] {
            assert_eq!(code.decode_pieces([(3, last), second]), None);
        }
    }
}
