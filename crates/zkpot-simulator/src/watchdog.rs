//! Names the seed when a replica loops forever, which simulated time cannot detect.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{process, thread};

/// The real time that a seed may take, per validator. A normal one takes a thousandth of that.
const MAX_TIME_PER_VALIDATOR: Duration = Duration::from_secs(15);

/// The validator count and the time limit of each running seed.
type RunningSeeds = BTreeMap<u64, (usize, Instant)>;

pub(crate) struct Watchdog(Arc<Mutex<RunningSeeds>>);

impl Watchdog {
    /// Starts a thread that ends the process if a seed exceeds its limit. The thread ends soon
    /// after the watchdog is dropped.
    pub fn start() -> Self {
        let seeds = Arc::default();
        let weak_seeds = Arc::downgrade(&seeds);
        thread::spawn(move || {
            while let Some(seeds) = weak_seeds.upgrade() {
                Self(seeds).check_limits();
                thread::sleep(Duration::from_secs(1));
            }
        });
        Self(seeds)
    }

    pub fn watch_seed<T>(&self, seed: u64, validator_count: usize, run: impl FnOnce() -> T) -> T {
        let limit = Instant::now() + MAX_TIME_PER_VALIDATOR * validator_count as u32;
        self.lock_seeds().insert(seed, (validator_count, limit));
        let result = run();
        self.lock_seeds().remove(&seed);
        result
    }

    fn check_limits(&self) {
        for (seed, (validator_count, limit)) in self.lock_seeds().iter() {
            if Instant::now() > *limit {
                eprintln!("seed {seed} failed: it does not end with {validator_count} validators");
                process::exit(1);
            }
        }
    }

    fn lock_seeds(&self) -> MutexGuard<'_, RunningSeeds> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
