//! The check of the vector kernels that precedes their use by a verifier.

use std::sync::LazyLock;

use zkpot_simd::Backend;
use zkpot_simd::differential::KernelMismatch;

/// The vector kernels and the reference libraries disagree on this machine.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the verifier's self-test failed: {0}; set ZKPOT_DISABLE_SIMD=1 to verify without vectors")]
pub struct SelfTestError(KernelMismatch);

/// Compares the vector kernels that this process selects, if any, with curve25519-dalek and
/// `ark-ff`. The first call takes about 20 ms, and later ones return its result.
///
/// Every [`Verifier`](crate::Verifier) runs it too, and uses curve25519-dalek if it fails.
pub fn run_self_test() -> Result<(), SelfTestError> {
    static RESULT: LazyLock<Result<(), KernelMismatch>> = LazyLock::new(|| {
        let backend = Backend::select();
        if backend.has_vectors() { backend.run_self_test() } else { Ok(()) }
    });
    RESULT.map_err(SelfTestError)
}

/// Returns whether the vector kernels are available and have passed their self-test.
pub(crate) fn has_vector_backend() -> bool {
    Backend::select().has_vectors() && run_self_test().is_ok()
}
