use super::*;

/// A job with this priority. A negative one is not preemptible.
impl Job for i32 {
    const MAX_BATCH_SIZE: usize = 3;

    fn is_preemptible(&self) -> bool {
        *self >= 0
    }

    fn run_batch(_: &[Arc<Self>]) {
        unreachable!("a queue runs no job");
    }
}

fn create_queue(
    max_thread_count: usize,
    max_primary_job_count: usize,
    jobs: impl IntoIterator<Item = i32>,
) -> Queue<i32, i32> {
    let settings = PoolSettings { max_thread_count, max_primary_job_count, niceness: 0 };
    let mut queue = Queue { overflow_thread_limit: max_thread_count, ..Queue::new(settings) };
    jobs.into_iter().for_each(|job| queue.insert_job(job / 10, job));
    queue
}

fn activate_threads(queue: &mut Queue<i32, i32>, now: Instant) -> usize {
    std::iter::from_fn(|| queue.activate_overflow_thread(now)).count()
}

fn unwrap_jobs(batch: Vec<Arc<i32>>) -> Vec<i32> {
    batch.into_iter().map(Arc::unwrap_or_clone).collect()
}

#[test]
fn takes_bounded_batches_by_priority_and_then_by_arrival() {
    let mut queue = create_queue(1, 9, [21, 12, 30, 20, 11]);
    queue.reprioritize_job(|priority| (*priority == 1).then_some(4));
    let batches =
        [(); 3].map(|()| unwrap_jobs(queue.take_primary_batch(Instant::now(), |_| Duration::ZERO)));
    assert_eq!(batches, [vec![11, 21, 20], vec![30, 12], vec![]]);
}

#[test]
fn activates_overflow_threads_only_beyond_the_primary_job_count() {
    let count_threads =
        |job_count| activate_threads(&mut create_queue(4, 3, 0..job_count), Instant::now());
    assert_eq!([3, 4, 6, 7, 100].map(count_threads), [0, 2, 2, 3, 4]);
}

#[test]
fn leaves_only_a_deep_backlog_to_the_overflow_threads() {
    let (mut queue, now) = (create_queue(1, 1, 0..9), Instant::now());
    assert_eq!(queue.activate_overflow_thread(now), Some(0));
    assert_eq!(unwrap_jobs(queue.take_overflow_batch(0, now, Duration::ZERO)), [0, 1, 2]);
    assert!(queue.take_primary_batch(now, |_| Duration::ZERO).is_empty());
    queue.finish_overflow_batch(0, 1.0);
    assert_eq!(unwrap_jobs(queue.take_primary_batch(now, |_| Duration::ZERO)), [3, 4, 5]);
}

#[test]
fn repeats_a_slow_batch_early_if_the_primary_has_no_other_job() {
    let (mut queue, now) = (create_queue(1, 1, [1, 2]), Instant::now());
    activate_threads(&mut queue, now);
    assert_eq!(unwrap_jobs(queue.take_overflow_batch(0, now, Duration::ZERO)), [1, 2]);
    assert!(queue.take_primary_batch(now, |_| Duration::ZERO).is_empty());
    assert_eq!(queue.get_wakeup_time(), Some(now + REPEAT_DELAY));
    let batch = queue.take_primary_batch(now + REPEAT_DELAY, |_| Duration::ZERO);
    assert_eq!(unwrap_jobs(batch), [1, 2]);
}

#[test]
fn gives_the_batch_of_a_starved_thread_to_the_primary_until_one_is_on_time() {
    let (mut queue, now) = (create_queue(1, 0, 0..12), Instant::now());
    activate_threads(&mut queue, now);
    assert_eq!(unwrap_jobs(queue.take_overflow_batch(0, now, Duration::ZERO)), [0, 1, 2]);
    let now = queue.get_due_time().unwrap();
    assert_eq!(unwrap_jobs(queue.take_primary_batch(now, |_| Duration::ZERO)), [0, 1, 2]);
    for expected in [true, false] {
        queue.finish_overflow_batch(0, 0.0);
        assert_eq!(queue.is_primary_active(), expected);
        assert_eq!(queue.take_overflow_batch(0, now, Duration::ZERO).len(), 3);
    }
}

#[test]
fn leaves_a_long_batch_to_its_thread_while_that_makes_progress() {
    let (mut queue, now) = (create_queue(1, 0, [7]), Instant::now());
    activate_threads(&mut queue, now);
    queue.take_overflow_batch(0, now, Duration::ZERO);
    let batch_sizes = [1, 2, 3, 3].map(|factor| {
        queue.take_primary_batch(queue.get_due_time().unwrap(), |_| MIN_PROGRESS * factor).len()
    });
    assert_eq!(batch_sizes, [0, 0, 0, 1]);
}

#[test]
fn activates_the_primary_if_an_overflow_thread_never_wakes() {
    let (mut queue, now) = (create_queue(1, 0, [7]), Instant::now());
    activate_threads(&mut queue, now);
    assert!(queue.take_primary_batch(now, |_| Duration::ZERO).is_empty());
    assert_eq!(
        unwrap_jobs(queue.take_primary_batch(now + CHECK_INTERVAL, |_| Duration::ZERO)),
        [7]
    );
}

#[test]
fn activates_the_primary_if_only_a_starved_thread_remains() {
    let (mut queue, now) = (create_queue(2, 0, [1, 2]), Instant::now());
    assert_eq!(activate_threads(&mut queue, now), 2);
    let now = now + CHECK_INTERVAL;
    assert_eq!(unwrap_jobs(queue.take_overflow_batch(1, now, Duration::ZERO)), [1]);
    assert_eq!(unwrap_jobs(queue.take_primary_batch(now, |_| Duration::ZERO)), [2]);
    queue.finish_overflow_batch(1, 0.5);
    assert!(
        queue.take_overflow_batch(1, now, Duration::ZERO).is_empty() && queue.is_primary_active()
    );
}

#[test]
fn leaves_a_job_that_is_not_preemptible_to_the_primary() {
    let (mut queue, now) = (create_queue(1, 0, [1, -1]), Instant::now());
    activate_threads(&mut queue, now);
    assert_eq!(unwrap_jobs(queue.take_overflow_batch(0, now, Duration::ZERO)), [1]);
    assert!(queue.take_overflow_batch(0, now, Duration::ZERO).is_empty());
    assert_eq!(activate_threads(&mut queue, now), 0);
    assert_eq!(unwrap_jobs(queue.take_primary_batch(now, |_| Duration::ZERO)), [-1]);
}

#[test]
fn adapts_the_overflow_thread_count_to_the_cpu_share() {
    let (mut queue, now) = (create_queue(4, 0, 0..1000), Instant::now());
    let thread_counts = [0.1, 0.5, 0.3].map(|cpu_share| {
        for _ in 0..10 {
            activate_threads(&mut queue, now);
            let index = *queue.assignments.keys().next_back().unwrap();
            queue.finish_overflow_batch(index, cpu_share);
            queue.take_overflow_batch(index, now, Duration::ZERO);
        }
        queue.assignments.len()
    });
    assert_eq!(thread_counts, [1, 4, 1]);
}
