//! A model of the verifiers' queues in `target-hosted-spike`. See `README.md`.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

const VALIDATOR_COUNT: usize = 100;
const FAILED_COUNT: usize = 33;
const ASSIGNED_COUNT: usize = 34;
const WORKER_COUNT: usize = 4;
const FULL_BATCH_SIZE: usize = 32;
/// The fixed cost of a batch, in proofs.
const FIXED_COST: f64 = 3.5;
/// All times are in seconds.
const TIME_STEP: f64 = 0.004;
const CERTIFICATE_DELAY: f64 = 0.28;
const SEED_COUNT: u64 = 3;

#[derive(Clone, Copy)]
struct Scenario {
    proof_cost: f64,
    failure_time: f64,
    has_adjacent_failures: bool,
    /// The share of the hosts that lose another 0.3 to 1.6 cores.
    slow_share: f64,
    /// The least time from a batch's arrival to its last vote.
    vote_delay: f64,
}

#[derive(Clone, Copy)]
struct Policy {
    is_ring: bool,
    detection_delay: f64,
    reranks: bool,
    /// The step between two backups after the detection. Before it, it is 29 ms.
    step: f64,
    /// After this many backups, or 16 more before the detection, the steps are 145 ms.
    short_step_count: usize,
    /// If set, validators learn this long after the last needed verdict that no more are needed.
    feedback_delay: Option<f64>,
    min_share: usize,
}

/// SplitMix64.
struct Random(u64);

impl Random {
    fn draw_uniform(&mut self) -> f64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let state = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let state = (state ^ (state >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (state ^ (state >> 31)) as f64 / u64::MAX as f64
    }

    fn draw_exponential(&mut self, mean: f64) -> f64 {
        -mean * (1.0 - self.draw_uniform()).ln()
    }

    fn draw_permutation(&mut self) -> Vec<usize> {
        let mut indices = Vec::from_iter(0..VALIDATOR_COUNT);
        indices.sort_by_cached_key(|_| self.draw_uniform().to_bits());
        indices
    }
}

struct Batch {
    arrival: f64,
    size: usize,
    /// The validators by rank.
    order: Vec<usize>,
}

fn draw_batches(random: &mut Random, policy: Policy) -> Vec<Batch> {
    let mut batches = Vec::new();
    let senders = [(20, 54, 0.0), (20, 27, 0.0), (20, 11, 0.0), (670, 1, 0.0), (80, 2, 2.0)];
    for (rate, size, start_time) in senders {
        let (mut arrival, interval) = (start_time, 1.0 / f64::from(rate));
        while arrival < start_time + 2.0 {
            let (mut order, start) = (random.draw_permutation(), random.draw_uniform());
            if policy.is_ring {
                order.sort();
                order.rotate_left((start * VALIDATOR_COUNT as f64) as usize);
            }
            batches.push(Batch { arrival, size, order });
            arrival += if size > 2 { interval } else { random.draw_exponential(interval) };
        }
    }
    batches.sort_by(|a, b| a.arrival.total_cmp(&b.arrival));
    batches
}

/// Returns each validator's position of `batch` in its queue, in microseconds.
fn compute_due_times(batch: &Batch, excluded: &[usize], policy: Policy) -> Vec<u64> {
    let (step, short_count) = match excluded {
        [] => (0.029, policy.short_step_count + 16),
        _ => (policy.step, policy.short_step_count),
    };
    let mut due_times = vec![u64::MAX; VALIDATOR_COUNT];
    for (rank, &index) in batch.order.iter().filter(|index| !excluded.contains(index)).enumerate() {
        let delay = match (rank + 1).saturating_sub(ASSIGNED_COUNT) {
            0 => 0.0,
            number => {
                step * (number.min(short_count) + 1) as f64
                    + 0.145 * number.saturating_sub(short_count) as f64
            }
        };
        due_times[index] = ((batch.arrival + delay) * 1e6) as u64;
    }
    due_times
}

/// Returns the wait for 34 verdicts that 120 proofs exceed, which is the p99 of 12,000 receipts.
fn simulate_spike(seed: u64, scenario: Scenario, policy: Policy) -> f64 {
    let mut random = Random(seed);
    let mut failed = random.draw_permutation();
    if scenario.has_adjacent_failures {
        failed.sort();
    }
    failed.truncate(FAILED_COUNT);
    let stolen_cores = Vec::from_iter((0..VALIDATOR_COUNT).map(|_| {
        let is_slow = random.draw_uniform() < scenario.slow_share;
        let excess = if is_slow { 0.3 + 1.3 * random.draw_uniform() } else { 0.0 };
        0.28 + random.draw_exponential(0.06) + excess
    }));
    let batches = draw_batches(&mut random, policy);
    let proof_batches =
        Vec::from_iter((0..batches.len()).flat_map(|index| vec![index; batches[index].size]));
    let mut queues = vec![BinaryHeap::new(); VALIDATOR_COUNT];
    let mut running: Vec<Vec<(f64, Vec<usize>)>> = vec![Vec::new(); VALIDATOR_COUNT];
    let mut verdict_counts = vec![0; proof_batches.len()];
    let mut deferral_times = vec![f64::MAX; proof_batches.len()];
    let (mut now, mut arrived_count, mut waits) = (0.0, 0, Vec::new());
    let mut excluded: &[usize] = &[];
    while waits.len() < proof_batches.len() {
        now += TIME_STEP;
        if excluded.is_empty() && now > scenario.failure_time + policy.detection_delay {
            excluded = &failed;
            let due_times =
                Vec::from_iter(batches.iter().map(|b| compute_due_times(b, excluded, policy)));
            for (index, queue) in queues.iter_mut().enumerate().filter(|_| policy.reranks) {
                let rerank = |Reverse((_, proof)): Reverse<(u64, usize)>| {
                    Reverse((due_times[proof_batches[proof]][index], proof))
                };
                *queue = queue.drain().map(rerank).collect();
            }
        }
        while let Some(batch) = proof_batches.get(arrived_count).map(|index| &batches[*index])
            && batch.arrival <= now
        {
            let proofs = arrived_count..arrived_count + batch.size;
            for (queue, time) in queues.iter_mut().zip(compute_due_times(batch, excluded, policy)) {
                queue.extend(proofs.clone().map(|proof| Reverse((time, proof))));
            }
            arrived_count = proofs.end;
        }
        let is_live = |index: &usize| now < scenario.failure_time || !failed.contains(index);
        for index in (0..VALIDATOR_COUNT).filter(is_live) {
            let (queue, jobs) = (&mut queues[index], &mut running[index]);
            let is_short = |(_, proofs): &(f64, Vec<usize>)| proofs.len() < policy.min_share;
            while jobs.len() < WORKER_COUNT
                && queue.len() >= if jobs.iter().any(is_short) { policy.min_share } else { 1 }
            {
                let share = queue.len().div_ceil(WORKER_COUNT - jobs.len());
                let proofs = std::iter::from_fn(|| queue.pop()).map(|Reverse((_, proof))| proof);
                let proofs = proofs.filter(|proof| deferral_times[*proof] > now);
                let proofs =
                    Vec::from_iter(proofs.take(share.clamp(policy.min_share, FULL_BATCH_SIZE)));
                if !proofs.is_empty() {
                    jobs.push((scenario.proof_cost * (proofs.len() as f64 + FIXED_COST), proofs));
                }
            }
            let request_cores = if now < 2.15 { 2.0 } else { 0.8 };
            let cores = (4.0 - stolen_cores[index] - request_cores).max(0.1);
            let progress = TIME_STEP * (cores / jobs.len() as f64).min(1.0);
            jobs.iter_mut().for_each(|(remaining, _)| *remaining -= progress);
            for proof in jobs.extract_if(.., |job| job.0 <= 0.0).flat_map(|job| job.1) {
                verdict_counts[proof] += 1;
                if verdict_counts[proof] == ASSIGNED_COUNT {
                    let arrival = batches[proof_batches[proof]].arrival;
                    let admission_time = now.max(arrival + scenario.vote_delay) + CERTIFICATE_DELAY;
                    deferral_times[proof] =
                        policy.feedback_delay.map_or(admission_time, |delay| now + delay);
                    waits.push(now - arrival);
                }
            }
        }
    }
    waits.sort_by(f64::total_cmp);
    waits[waits.len() - 120]
}

fn main() {
    let base = Scenario {
        proof_cost: 1.2e-3,
        failure_time: 0.5,
        has_adjacent_failures: false,
        slow_share: 0.12,
        vote_delay: 0.0,
    };
    let scenarios = [
        ("1.9 ms", Scenario { proof_cost: 1.9e-3, ..base }),
        ("1.2 ms", base),
        ("0.8 ms", Scenario { proof_cost: 0.8e-3, ..base }),
        ("Adjacent failures", Scenario { has_adjacent_failures: true, ..base }),
        ("Votes 0.8 s late", Scenario { vote_delay: 0.8, ..base }),
        ("40% slow hosts", Scenario { slow_share: 0.4, ..base }),
        ("No failure", Scenario { failure_time: f64::MAX, ..base }),
    ];
    let before = Policy {
        is_ring: true,
        detection_delay: 2.0,
        reranks: false,
        step: 0.029,
        short_step_count: VALIDATOR_COUNT,
        feedback_delay: None,
        min_share: 8,
    };
    let hashed = Policy { is_ring: false, ..before };
    let early = Policy { detection_delay: 0.6, ..hashed };
    let reranked = Policy { reranks: true, ..early };
    let longer = Policy { step: 0.057, ..reranked };
    let chosen = Policy { min_share: 16, ..longer };
    let policies = [
        ("Before", before),
        ("Rendezvous hashing", hashed),
        ("And failures detected in 0.6 s", early),
        ("And queued proofs ranked again", reranked),
        ("And steps of 57 ms with 67 validators", longer),
        ("And batches of at least 16: chosen", chosen),
        (
            "Chosen, but 6 steps of 29 ms and then 145",
            Policy { step: 0.029, short_step_count: 6, ..chosen },
        ),
        (
            "Chosen, and the submitter says when verdicts suffice",
            Policy { feedback_delay: Some(CERTIFICATE_DELAY), ..chosen },
        ),
        (
            "Chosen, and validators announce their verdicts",
            Policy { feedback_delay: Some(0.15), ..chosen },
        ),
    ];
    println!("| Policy | {} |", scenarios.map(|(name, _)| name).join(" | "));
    for (name, policy) in policies {
        let cells = scenarios.map(|(_, scenario)| {
            let waits = (1..=SEED_COUNT).map(|seed| simulate_spike(seed, scenario, policy));
            format!("{:.2}", waits.sum::<f64>() / SEED_COUNT as f64)
        });
        println!("| {name} | {} |", cells.join(" | "));
    }
}
