//! The speed of this machine, in the two operations in which the prover's others are priced.

use std::hint::black_box;
use std::num::NonZero;
use std::sync::LazyLock;
use std::thread;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use zkpot_simd::{Backend, FieldVector};

use super::Term;
use crate::field::{Field, iter_powers};

/// The operands fit the L1 cache.
const LENGTH: usize = 256;
const MULTIPLICATIONS_PER_TURN: usize = 64 * LENGTH;
/// The two operations take turns, for this much CPU time in all.
const MEASUREMENT_TIME: Duration = Duration::from_millis(30);
/// Threads that share a core slow each other, so up to this many measure at once, as in a proof.
const MAX_THREAD_COUNT: usize = 8;

/// The CPU nanoseconds of a field multiplication with the vector instructions in use, and without them.
pub(super) struct MachineSpeed(pub [f64; 2]);

impl MachineSpeed {
    /// Measures on first use. The result does not change, so equal shapes have equal bounds.
    pub fn get() -> &'static Self {
        static SPEED: LazyLock<MachineSpeed> = LazyLock::new(MachineSpeed::measure);
        &SPEED
    }

    fn measure() -> Self {
        let thread_count =
            thread::available_parallelism().map_or(1, NonZero::get).min(MAX_THREAD_COUNT);
        let turns: Vec<_> = thread::scope(|scope| {
            // A process that may start no thread measures with fewer.
            let start_thread = |_| thread::Builder::new().spawn_scoped(scope, time_operations).ok();
            let threads = Vec::from_iter((1..thread_count).map_while(start_thread));
            let other_results = threads.into_iter().filter_map(|thread| thread.join().ok());
            std::iter::once(time_operations()).chain(other_results).flatten().collect()
        });
        // The median ignores the turns in which another process took the core or its caches.
        Self([0, 1].map(|index| {
            let mut times = Vec::from_iter(turns.iter().map(|times| times[index]));
            *times.select_nth_unstable_by(turns.len() / 2, f64::total_cmp).1
        }))
    }

    pub fn sum_time(&self, terms: &[Term]) -> Duration {
        let get_nanoseconds =
            |(count, prices): &Term| count * (prices[0] * self.0[0] + prices[1] * self.0[1]);
        Duration::from_secs_f64(terms.iter().map(get_nanoseconds).sum::<f64>() / 1e9)
    }
}

fn read_thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a CPU time is not negative")
}

/// Returns the nanoseconds of `multiply`, which does `count` multiplications, for each of them.
fn time_operation(count: usize, mut multiply: impl FnMut()) -> f64 {
    let start_time = read_thread_time();
    (0..MULTIPLICATIONS_PER_TURN / count).for_each(|_| multiply());
    // A coarse clock must not make an operation free.
    ((read_thread_time() - start_time).as_nanos() as f64 / MULTIPLICATIONS_PER_TURN as f64).max(0.1)
}

/// Returns the times of both operations in each turn.
fn time_operations() -> Vec<[f64; 2]> {
    let values = Vec::from_iter(iter_powers(Field::from(3) / Field::from(7)).take(LENGTH));
    let [mut factors, mut products] =
        [(); 2].map(|()| FieldVector::from_fields(Backend::select(), &values));
    let (mut scalars, mut turns, end_time) =
        (values.clone(), Vec::new(), read_thread_time() + MEASUREMENT_TIME);
    while turns.is_empty() || read_thread_time() < end_time {
        turns.push([
            time_operation(2 * LENGTH, || {
                factors.multiply_as_factor(values[1], black_box(&mut products))
            }),
            time_operation(LENGTH, || {
                black_box(&mut scalars)
                    .iter_mut()
                    .zip(&values)
                    .for_each(|(left, right)| *left *= right);
            }),
        ]);
    }
    turns
}
