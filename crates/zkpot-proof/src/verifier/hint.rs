//! The secret key with which a verifier checks the prover's folded generators.
//!
//! View the generators as a matrix `G[i, j]` with 128 columns. The hint claims that
//! `G'[j] = sum_i s[i] G[i, j]` for public `s`. With a secret random `t` and the projections
//! `K[i] = sum_j t[j] G[i, j]`, Freivalds' check `sum_j t[j] G'[j] = sum_i s[i] K[i]` costs one
//! point for each matrix row and column instead of one for each entry.
//!
//! Anyone who learns `t` can forge proofs for this process. So `t` comes from the operating system,
//! is used only in constant-time operations, and neither it nor `K` has a `Debug` implementation.

use std::sync::{LazyLock, OnceLock};

use curve25519_dalek::traits::MultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rayon::prelude::*;
use zeroize::Zeroizing;

use crate::generators::derive_column_generator;
use crate::layout::{HINT_BITS, HINT_LENGTH, MAX_COLUMN_BITS};

/// The key of this process. A smaller column count uses a prefix of the projections.
pub(super) static HINT_KEY: LazyLock<HintKey> = LazyLock::new(HintKey::generate);

pub(super) struct HintKey {
    secret: Vec<Scalar>,
    projections: Vec<OnceLock<RistrettoPoint>>,
}

impl HintKey {
    fn generate() -> Self {
        let draw_scalar = |_| {
            let mut bytes = Zeroizing::new([0; 64]);
            getrandom::fill(bytes.as_mut()).expect("the operating system provides random bytes");
            Scalar::from_bytes_mod_order_wide(&bytes)
        };
        Self {
            secret: (0..HINT_LENGTH).map(draw_scalar).collect(),
            projections: vec![OnceLock::new(); 1 << (MAX_COLUMN_BITS - HINT_BITS)],
        }
    }

    /// Returns `t`.
    pub fn get_secret(&self) -> &[Scalar] {
        &self.secret
    }

    /// Returns `K[index]`, which is computed on first use.
    pub fn get_projection(&self, index: usize) -> &RistrettoPoint {
        self.projections[index].get_or_init(|| {
            let columns = index * HINT_LENGTH..(index + 1) * HINT_LENGTH;
            RistrettoPoint::multiscalar_mul(&self.secret, columns.map(derive_column_generator))
        })
    }

    /// Computes the projections that `column_count` columns need, on the current rayon pool.
    pub fn build_in_parallel(&self, column_count: usize) {
        (0..column_count / HINT_LENGTH).into_par_iter().for_each(|index| {
            self.get_projection(index);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn builds_the_projections_of_the_given_columns_only() {
        let key = HintKey::generate();
        key.build_in_parallel(3 * HINT_LENGTH);
        let is_built = |&index: &usize| key.projections[index].get().is_some();
        assert_eq!((0..key.projections.len()).filter(is_built).collect::<Vec<_>>(), [0, 1, 2]);
    }
}
