//! Hides the time of a forest's proof, which depends on the secret number and sizes of its trees.
//! `journal/submission-time.md` has the options and the measurements.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::Instant;
use zkpot_model::{ModelShape, ProofVersion};
use zkpot_proof::bound_forest_proving_time;

/// More threads than this are not assumed to shorten a proof.
const MAX_THREAD_COUNT: usize = 8;

/// The public values from which the bound on a proof's time follows.
#[derive(Clone)]
pub(crate) struct ProofSize {
    pub shape: ModelShape,
    pub row_count: usize,
    pub version: ProofVersion,
}

/// Lets one proof run at a time. It holds the size of the last forest since no proof had to wait.
#[derive(Default)]
pub(crate) struct ProverLock(Arc<Mutex<Option<ProofSize>>>);

/// Hides the time of a proof, and that of the forests for which it has waited.
pub(crate) struct ProofTimer {
    start_time: Instant,
    padded_size: Option<ProofSize>,
}

impl ProverLock {
    /// Waits for the earlier proofs. The prover holds the returned guard.
    pub async fn start_proof(
        &self,
        size: ProofSize,
    ) -> (OwnedMutexGuard<Option<ProofSize>>, ProofTimer) {
        let start_time = Instant::now();
        let mut last_forest = match Arc::clone(&self.0).try_lock_owned() {
            Ok(mut guard) => {
                *guard = None;
                guard
            }
            Err(_) => Arc::clone(&self.0).lock_owned().await,
        };
        if matches!(size.shape, ModelShape::Forest(_)) {
            *last_forest = Some(size);
        }
        let timer = ProofTimer { start_time, padded_size: last_forest.clone() };
        (last_forest, timer)
    }
}

impl ProofTimer {
    /// Returns the first time at which sending the proof, which has just ended, reveals no forest's size.
    pub fn compute_release_time(&self) -> Instant {
        let actual = self.start_time.elapsed();
        let pad_time = |size| pad_proving_time(size, actual);
        self.start_time + self.padded_size.as_ref().map_or(actual, pad_time)
    }
}

/// Returns the duration to show for a proof of `size` that took `actual`. For a forest it
/// is a function of public values, which doubles as often as a slow machine needs.
fn pad_proving_time(size: &ProofSize, actual: Duration) -> Duration {
    // The work for a network follows from its public architecture.
    let ModelShape::Forest(shape) = &size.shape else { return actual };
    let thread_count = rayon::current_num_threads().min(MAX_THREAD_COUNT) as u32;
    let mut padded = bound_forest_proving_time(shape, size.row_count, size.version) / thread_count;
    while padded < actual {
        padded *= 2;
    }
    padded
}

#[cfg(test)]
mod tests {
    use zkpot_model::ForestShape;
    use zkpot_train::SyntheticPopulation;

    use super::*;

    fn build_size(shape: &ModelShape) -> ProofSize {
        ProofSize { shape: shape.clone(), row_count: 50_000, version: ProofVersion::V3 }
    }

    #[test]
    fn forests_of_one_shape_show_one_duration_unless_the_machine_is_too_slow() {
        let shape = ModelShape::Forest(ForestShape::new(30, 128, 32, 32, 16).unwrap());
        let pad = |actual| pad_proving_time(&build_size(&shape), actual);
        let expected = pad(Duration::ZERO);
        assert_eq!([pad(expected / 4), pad(expected)], [expected; 2]);
        assert_eq!([pad(expected * 5 / 2), pad(expected * 4)], [expected * 4; 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_proof_that_waits_for_a_forest_does_not_show_its_duration() {
        let forest = ModelShape::Forest(ForestShape::new(30, 128, 32, 32, 16).unwrap());
        let network = SyntheticPopulation::new(3, 2).unwrap().train_bank_model(0, &[], 0).unwrap();
        let network = network.get_private_model().model.get_shape();
        let (lock, expected) =
            (ProverLock::default(), pad_proving_time(&build_size(&forest), Duration::ZERO));
        let measure_delay = async |shape: &ModelShape, duration| {
            let start_time = Instant::now();
            let (_guard, timer) = lock.start_proof(build_size(shape)).await;
            tokio::time::sleep(duration).await;
            timer.compute_release_time() - start_time
        };
        for (shape, duration) in [(&forest, expected / 4), (&network, expected / 2)] {
            let (first, second) =
                (measure_delay(&forest, duration), measure_delay(shape, Duration::ZERO));
            assert_eq!(futures::join!(first, second), (expected, expected));
        }
        assert_eq!(measure_delay(&network, Duration::ZERO).await, Duration::ZERO);
    }
}
