//! Runs of many seeds.

use std::fmt;
use std::ops::{Range, RangeInclusive};
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicUsize, Ordering};

use rayon::prelude::*;

use crate::watchdog::Watchdog;
use crate::{Cluster, Coverage, Scenario, Violation};

/// A seed whose run failed.
#[derive(Clone, Debug)]
pub struct Failure {
    /// The seed.
    pub seed: u64,
    /// The number of genesis validators, which a replay needs besides the seed.
    pub validator_count: usize,
    /// What went wrong.
    pub violation: Violation,
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, validator_count, violation } = self;
        let name: &str = violation.into();
        writeln!(formatter, "seed {seed} failed: {name}: {violation}")?;
        write!(formatter, "  zkpot-simulator replay --seed {seed} --validators {validator_count}")
    }
}

/// The result of a campaign.
#[derive(Clone, Debug, Default)]
pub struct CampaignReport {
    /// The number of seeds that ran.
    pub seed_count: u64,
    /// The failures, in ascending order of seed.
    pub failures: Vec<Failure>,
    /// The sum over all seeds.
    pub coverage: Coverage,
}

impl CampaignReport {
    fn merge_report(mut self, other: Self) -> Self {
        self.seed_count += other.seed_count;
        self.failures.extend(other.failures);
        self.coverage.add_counts(&other.coverage);
        self
    }
}

/// Runs one seed, and returns the cluster in its last state. A panic counts as a violation.
pub fn run_seed(
    seed: u64,
    validator_count: usize,
    is_traced: bool,
) -> (Cluster, Result<(), Violation>) {
    let mut scenario = Scenario::generate(seed, validator_count);
    scenario.setup.is_traced = is_traced;
    let mut cluster = Cluster::new(scenario.setup.clone());
    let result = panic::catch_unwind(AssertUnwindSafe(|| scenario.run_on(&mut cluster)));
    let result = result.unwrap_or_else(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        let text = text.or(payload.downcast_ref::<&str>().copied());
        Err(Violation::Panic(text.unwrap_or("a panic without a message").to_owned()))
    });
    (cluster, result)
}

/// Runs `seeds` on the current rayon pool, cycling through `validator_counts`. It starts no further
/// seed once `max_failure_count` have failed.
pub fn run_campaign(
    seeds: Range<u64>,
    validator_counts: RangeInclusive<usize>,
    max_failure_count: usize,
) -> CampaignReport {
    let failure_count = AtomicUsize::new(0);
    let watchdog = Watchdog::start();
    let validator_counts: Vec<_> = validator_counts.collect();
    let run_one = |seed: u64| {
        let validator_count = validator_counts[(seed % validator_counts.len() as u64) as usize];
        let (cluster, result) =
            watchdog.watch_seed(seed, validator_count, || run_seed(seed, validator_count, false));
        let failure = result.err().map(|violation| Failure { seed, validator_count, violation });
        failure_count.fetch_add(failure.is_some().into(), Ordering::Relaxed);
        let coverage = cluster.get_coverage().clone();
        CampaignReport { seed_count: 1, failures: Vec::from_iter(failure), coverage }
    };
    let mut report = seeds
        .take_while(|_| failure_count.load(Ordering::Relaxed) < max_failure_count)
        .par_bridge()
        .map(run_one)
        .reduce(CampaignReport::default, CampaignReport::merge_report);
    report.failures.sort_by_key(|failure| failure.seed);
    report
}
