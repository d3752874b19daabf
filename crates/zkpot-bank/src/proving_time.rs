//! Hides the time of a forest's proof, which depends on the secret number and sizes of its trees.
//! `journal/submission-time.md` has the measurements behind the constants.

use std::time::Duration;

use zkpot_model::{ForestShape, ModelShape};

/// More threads than this are not assumed to shorten a proof.
const MAX_THREAD_COUNT: usize = 8;

/// Returns the duration to show for a proof on `row_count` rows that took `actual`. For a forest it
/// is a function of public values, which doubles as often as a slow machine needs.
pub(crate) fn pad_proving_time(shape: &ModelShape, row_count: usize, actual: Duration) -> Duration {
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
    use super::*;

    #[test]
    fn forests_of_one_shape_show_one_duration_unless_the_machine_is_too_slow() {
        let shape = ModelShape::Forest(ForestShape::new(30, 128, 32, 32, 16).unwrap());
        let pad = |actual| pad_proving_time(&shape, 50_000, actual);
        let expected = pad(Duration::ZERO);
        assert_eq!([pad(expected / 4), pad(expected)], [expected; 2]);
        assert_eq!([pad(expected * 5 / 2), pad(expected * 4)], [expected * 4; 2]);
    }
}
