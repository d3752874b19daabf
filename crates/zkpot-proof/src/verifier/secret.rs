//! The life cycle of the verifier's secrets: where they come from, what may be revealed about them,
//! and how they are replaced.
//!
//! A replaced secret is not erased, because it is of no use once no verification holds it.

use std::fmt;
use std::sync::{Arc, Mutex, PoisonError, RwLock, Weak};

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

/// Omits the value, which is secret.
impl<T> fmt::Debug for Renewable<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Renewable").finish_non_exhaustive()
    }
}

/// The tables of one benchmark that depend on a secret.
pub(super) trait BenchmarkKey: Send + Sync + Sized + 'static {
    /// Returns a key with a new secret, in which the same tables are built.
    fn generate_successor(&self) -> Self;

    /// Returns this key in a cell that [`renew_benchmark_keys`] updates.
    fn register_key(self) -> Arc<Renewable<Self>> {
        let cell = Arc::new(Renewable::new(self));
        let mut keys = BENCHMARK_KEYS.lock().unwrap_or_else(PoisonError::into_inner);
        keys.retain(|key| key.strong_count() > 0);
        keys.push(Arc::downgrade(&cell) as _);
        cell
    }
}

trait Renew: Send + Sync {
    fn renew_key(&self);
}

impl<T: BenchmarkKey> Renew for Renewable<T> {
    fn renew_key(&self) {
        self.store(self.load().generate_successor());
    }
}

/// The keys of all verifiers of the process.
static BENCHMARK_KEYS: Mutex<Vec<Weak<dyn Renew>>> = Mutex::new(Vec::new());

/// Replaces each registered key once its successor has the same tables. They take up to a second for
/// 50,000 rows, for which no verification should wait.
pub(super) fn renew_benchmark_keys() {
    let keys = BENCHMARK_KEYS.lock().unwrap_or_else(PoisonError::into_inner).clone();
    keys.iter().filter_map(Weak::upgrade).for_each(|key| key.renew_key());
}
