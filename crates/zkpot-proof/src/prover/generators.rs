//! The column generators and the prover's large group operations on them.

use std::sync::OnceLock;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use rayon::prelude::*;

use crate::field::{Field, to_scalar};
use crate::generators::{BLINDING_GENERATOR, derive_column_generator};
use crate::layout::MAX_COLUMN_BITS;

const BLOCK_LENGTH: usize = 512;
const BLOCK_COUNT: usize = (1 << MAX_COLUMN_BITS) / BLOCK_LENGTH;

/// Each block is derived on one thread. A parallel initializer could steal a job that waits for it.
static BLOCKS: [OnceLock<Vec<RistrettoPoint>>; BLOCK_COUNT] =
    [const { OnceLock::new() }; BLOCK_COUNT];

fn get_block(index: usize) -> &'static [RistrettoPoint] {
    let columns = index * BLOCK_LENGTH..(index + 1) * BLOCK_LENGTH;
    BLOCKS[index].get_or_init(|| columns.map(derive_column_generator).collect())
}

/// Returns `G[column]` for a column that hidden messages use.
pub(crate) fn get_message_generator(column: usize) -> RistrettoPoint {
    get_block(column / BLOCK_LENGTH)[column % BLOCK_LENGTH]
}

/// A prefix of the generators `G`, or a fold of one.
pub(crate) struct ColumnGenerators(pub Vec<RistrettoPoint>);

impl ColumnGenerators {
    /// Returns `G[..column_count]`.
    pub fn load(column_count: usize) -> Self {
        let blocks = (0..column_count / BLOCK_LENGTH).into_par_iter().map(get_block);
        Self(blocks.collect::<Vec<_>>().concat())
    }

    /// Returns the Pedersen commitments to `rows` of digits in `0..4`.
    pub fn commit_rows(&self, rows: &[&[u8]], blindings: &[Field]) -> Vec<CompressedRistretto> {
        let commit_row = |(row, &blinding): (&&[u8], &Field)| {
            let mut buckets = [RistrettoPoint::default(); 3];
            for (&digit, generator) in row.iter().zip(&self.0).filter(|(digit, _)| **digit != 0) {
                buckets[usize::from(digit) - 1] += generator;
            }
            let sum: RistrettoPoint = (0..3).flat_map(|start| &buckets[start..]).sum();
            (sum + *BLINDING_GENERATOR * to_scalar(blinding)).compress()
        };
        rows.par_iter().zip(blindings).map(commit_row).collect()
    }

    /// Returns `sum_k weights[k] * self[start + k]`.
    pub fn compute_msm(&self, start: usize, weights: &[Field]) -> RistrettoPoint {
        const CHUNK_LENGTH: usize = 4096;
        let chunks = weights.par_chunks(CHUNK_LENGTH).zip(self.0[start..].par_chunks(CHUNK_LENGTH));
        let compute_chunk = |(weights, points): (&[Field], &[RistrettoPoint])| {
            let scalars = weights.iter().copied().map(to_scalar);
            RistrettoPoint::vartime_multiscalar_mul(scalars, &points[..weights.len()])
        };
        chunks.map(compute_chunk).sum()
    }

    /// Splits the generators into `factors.len()` blocks and returns their weighted sum.
    pub fn fold_blocks(&self, factors: &[Field]) -> Self {
        let length = self.0.len() / factors.len();
        let scalars: Vec<_> = factors.iter().copied().map(to_scalar).collect();
        let fold_column = |index: usize| {
            RistrettoPoint::vartime_multiscalar_mul(
                &scalars,
                self.0[index..].iter().step_by(length),
            )
        };
        Self((0..length).into_par_iter().map(fold_column).collect())
    }
}
