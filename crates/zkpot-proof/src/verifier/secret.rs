//! The life cycle of the verifier's secrets: where they come from, what may be revealed about them,
//! and how they are replaced.
//!
//! A replaced secret is not erased, because it is of no use once no verification holds it.

use std::sync::{Arc, PoisonError, RwLock};

/// Fills `integers` from the operating system's generator.
pub(super) fn fill_secret(integers: &mut [u128]) {
    let bytes = pulp::bytemuck::cast_slice_mut(integers);
    getrandom::fill(bytes).expect("the operating system provides random bytes");
    #[cfg(test)]
    super::soundness::memcheck::mark_secret(bytes);
}

/// Returns the result of a check that used a secret. It is the only value derived from a secret on
/// which the verifier may branch, and `.ci/checks/constant-time.sh` detects any other.
pub(super) fn declassify_verdict(is_accepted: bool) -> bool {
    #[cfg(test)]
    let is_accepted = super::soundness::memcheck::mark_public(is_accepted);
    is_accepted
}

/// A value that can be replaced while other threads still use the previous one.
pub(super) struct Renewable<T>(RwLock<Arc<T>>);

impl<T> Renewable<T> {
    pub fn new(value: T) -> Self {
        Self(RwLock::new(Arc::new(value)))
    }

    pub fn load(&self) -> Arc<T> {
        Arc::clone(&self.0.read().unwrap_or_else(PoisonError::into_inner))
    }

    pub fn store(&self, value: T) {
        *self.0.write().unwrap_or_else(PoisonError::into_inner) = Arc::new(value);
    }
}
