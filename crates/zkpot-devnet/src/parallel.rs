//! Runs the work of many banks on one machine.

use std::sync::Mutex;

/// Applies `operation` to `inputs` with one single-threaded worker per core, and keeps their order.
///
/// On a shared rayon pool, a thread that waits inside one proof would start others, with no bound on
/// the memory. Here each worker has its own pool, so there is at most one proof per core.
pub fn map_on_each_core<Input, Output: Send>(
    inputs: impl Iterator<Item = Input> + Send,
    operation: impl Fn(Input) -> Output + Sync,
) -> Vec<Output> {
    let queue = Mutex::new(inputs.enumerate());
    let take_input = || queue.lock().expect("taking an input does not panic").next();
    let run_worker = || -> Vec<(usize, Output)> {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build();
        pool.expect("a thread can be spawned").install(|| {
            std::iter::from_fn(take_input).map(|(index, input)| (index, operation(input))).collect()
        })
    };
    let mut outputs: Vec<_> = std::thread::scope(|scope| {
        let workers: Vec<_> =
            (0..rayon::current_num_threads()).map(|_| scope.spawn(run_worker)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("a worker panicked")).collect()
    });
    outputs.sort_unstable_by_key(|(index, _)| *index);
    outputs.into_iter().map(|(_, output)| output).collect()
}
