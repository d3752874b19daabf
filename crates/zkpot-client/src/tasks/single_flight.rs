//! Lets concurrent callers share one run of an operation.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Mutex, MutexGuard};

use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};

use super::spawn_task;

type Flights<K, T, E> = BTreeMap<K, WeakShared<BoxFuture<'static, Result<T, E>>>>;

/// At most one operation for each key.
pub struct SingleFlight<K, T, E>(Mutex<Flights<K, T, E>>);

impl<K: Ord, T: Clone + Send + 'static, E: Clone + Send + 'static> SingleFlight<K, T, E> {
    /// Returns the result of the operation in progress for `key`, or else that of `operation`. It ends when
    /// no caller waits. It is a task of its own, so its progress wakes no caller and waits for none.
    pub async fn run_operation(
        &self,
        key: K,
        operation: impl Future<Output = Result<T, E>> + Send + 'static,
    ) -> Result<T, E> {
        let shared = {
            let mut flights = self.lock_flights();
            // A failure is not reused, although its callers may not all have run yet.
            flights.retain(|_, flight| {
                flight.upgrade().is_some_and(|flight| !matches!(flight.peek(), Some(Err(_))))
            });
            flights.get(&key).and_then(WeakShared::upgrade).unwrap_or_else(|| {
                let shared = spawn_task(operation).boxed().shared();
                flights.extend(shared.downgrade().map(|flight| (key, flight)));
                shared
            })
        };
        shared.await
    }
}

impl<K, T, E> SingleFlight<K, T, E> {
    /// Returns whether any caller waits for an operation.
    pub fn is_running(&self) -> bool {
        self.lock_flights().values().any(|flight| flight.upgrade().is_some())
    }

    fn lock_flights(&self) -> MutexGuard<'_, Flights<K, T, E>> {
        self.0.lock().expect("the lock is never held across a panic")
    }
}

impl<K, T, E> Default for SingleFlight<K, T, E> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: fmt::Debug, T, E> fmt::Debug for SingleFlight<K, T, E> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.lock_flights().keys()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_concurrent_calls_with_one_key_share_a_result() {
        let flights = SingleFlight::<_, _, ()>::default();
        let run =
            async |key, value| flights.run_operation(key, async move { Ok(value) }).await.unwrap();
        assert_eq!(tokio::join!(run(1, 'a'), run(1, 'b'), run(2, 'c')), ('a', 'a', 'c'));
        assert_eq!(run(1, 'd').await, 'd');
    }
}
