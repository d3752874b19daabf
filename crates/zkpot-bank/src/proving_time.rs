//! Hides the time of a forest's proof, which depends on the secret number and sizes of its trees.
//! `journal/submission-time.md` has the measurements behind the constants.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::Instant;
use zkpot_model::{ForestShape, ModelShape};

/// More threads than this are not assumed to shorten a proof.
const MAX_THREAD_COUNT: usize = 8;

/// The public size of a proof: the model's shape and the number of rows.
type ProofSize = (ModelShape, usize);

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
        shape: ModelShape,
        row_count: usize,
    ) -> (OwnedMutexGuard<Option<ProofSize>>, ProofTimer) {
        let start_time = Instant::now();
        let mut last_forest = match Arc::clone(&self.0).try_lock_owned() {
            Ok(mut guard) => {
                *guard = None;
                guard
            }
            Err(_) => Arc::clone(&self.0).lock_owned().await,
        };
        if matches!(shape, ModelShape::Forest(_)) {
            *last_forest = Some((shape, row_count));
        }
        let timer = ProofTimer { start_time, padded_size: last_forest.clone() };
        (last_forest, timer)
    }
}

impl ProofTimer {
    /// Returns the first time at which sending the proof, which has just ended, reveals no forest's size.
    pub fn compute_release_time(&self) -> Instant {
        let actual = self.start_time.elapsed();
        let pad_time = |(shape, row_count): &ProofSize| pad_proving_time(shape, *row_count, actual);
        self.start_time + self.padded_size.as_ref().map_or(actual, pad_time)
    }
}

/// Returns the duration to show for a proof on `row_count` rows that took `actual`. For a forest it
/// is a function of public values, which doubles as often as a slow machine needs.
fn pad_proving_time(shape: &ModelShape, row_count: usize, actual: Duration) -> Duration {
    // The work for a network follows from its public architecture.
    let ModelShape::Forest(shape) = shape else { return actual };
    let thread_count = rayon::current_num_threads().min(MAX_THREAD_COUNT) as u32;
    let mut padded = bound_cpu_time(shape, row_count) / thread_count;
    while padded < actual {
        padded *= 2;
    }
    padded
}

/// Returns the CPU time of the largest forest of `shape`, on a processor without AVX-512.
fn bound_cpu_time(shape: &ForestShape, row_count: usize) -> Duration {
    let level_count = shape.get_tree_count() * shape.get_depth();
    let row_nanoseconds =
        2_000 * shape.get_feature_count() + level_count * (100 + 8 * shape.get_depth());
    let model_nanoseconds =
        24_000 * level_count * shape.get_leaf_count().max(shape.get_slot_count());
    Duration::from_millis(500)
        + Duration::from_nanos((row_count * row_nanoseconds + model_nanoseconds) as u64)
}

#[cfg(test)]
mod tests {
    use zkpot_train::SyntheticPopulation;

    use super::*;

    #[test]
    fn forests_of_one_shape_show_one_duration_unless_the_machine_is_too_slow() {
        let shape = ModelShape::Forest(ForestShape::new(30, 128, 32, 32, 16).unwrap());
        let pad = |actual| pad_proving_time(&shape, 50_000, actual);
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
            (ProverLock::default(), pad_proving_time(&forest, 50_000, Duration::ZERO));
        let measure_delay = async |shape: &ModelShape, duration| {
            let start_time = Instant::now();
            let (_guard, timer) = lock.start_proof(shape.clone(), 50_000).await;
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
