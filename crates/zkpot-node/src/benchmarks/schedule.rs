//! Which benchmarks the ledger's rounds need, and the schema that each must have.

use std::collections::{BTreeMap, BTreeSet};

use zkpot_consensus::{Event, Verdict};
use zkpot_ledger::{ACTIVATION_DELAY, BenchmarkDigest, Digest, LedgerState, Round, TransactionId};
use zkpot_model::{Benchmark, ProofVersion};

use super::BenchmarkStore;
use super::error::ImportError;

impl BenchmarkStore {
    /// Starts to fetch the benchmarks of the rounds after `ledger`.
    pub fn follow_schedule(&self, ledger: &LedgerState) {
        let (round, newest) = (ledger.get_round(), ledger.get_newest_configuration());
        let open = (round + 1..=round + ACTIVATION_DELAY)
            .filter_map(|round| Some(ledger.get_benchmark(round)?.scheduled));
        let later = newest.get_benchmarks_from(round + ACTIVATION_DELAY).iter().copied();
        let rolling = ledger.get_holdout_queue().0.iter().map(|holdout| holdout.to_scheduled());
        let mut scheduled = BTreeMap::<_, BTreeMap<_, _>>::new();
        for entry in rolling.chain(later).chain(open.clone()) {
            if entry.get_cutoff_round().is_none_or(|cutoff| cutoff <= round) {
                let schemas = scheduled.entry(entry.digest).or_default();
                schemas.insert(entry.first_round, newest.get_benchmark_schema(&entry));
            }
        }
        self.summaries.lock().retain(|digest, _| scheduled.contains_key(digest));
        let queue = ledger.get_holdout_queue().0.iter();
        let unreleased = queue.filter(|holdout| holdout.first_round.is_none());
        let unreleased = BTreeSet::from_iter(unreleased.map(|holdout| holdout.digest));
        self.inventory.send_if_modified(|inventory| {
            inventory.bank_count = newest.get_member_count();
            inventory.refused.retain(|digest| {
                scheduled
                    .get(digest)
                    .is_some_and(|new| inventory.scheduled.get(digest) == Some(new))
            });
            let is_modified =
                inventory.scheduled != scheduled || inventory.unreleased != unreleased;
            (inventory.scheduled, inventory.unreleased) = (scheduled, unreleased);
            is_modified
        });
        let next_schema = newest.get_next_schema(round + 1).map(|next| next.schema_digest);
        let schemas =
            next_schema.into_iter().chain([newest.get_schema_digest(round + 1)]).collect();
        let validators = ledger.get_configuration().validators.iter();
        let validator_keys = validators.map(|validator| validator.public_key).collect();
        self.inventory.send_if_modified(|inventory| {
            let is_modified =
                inventory.schemas != schemas || inventory.validator_keys != validator_keys;
            (inventory.schemas, inventory.validator_keys) = (schemas, validator_keys);
            is_modified
        });
        *self.open_proof_versions.lock() =
            [ledger.get_configuration().get_proof_version(), newest.get_proof_version()].into();
        self.cache.lock().open_digests = open.map(|entry| entry.digest).collect();
    }

    /// Returns the proof versions that the two open rounds admit.
    pub fn list_open_proof_versions(&self) -> BTreeSet<ProofVersion> {
        self.open_proof_versions.lock().clone()
    }

    /// Returns the benchmarks of the two open rounds, the earlier round's first.
    pub fn list_open(&self) -> Vec<BenchmarkDigest> {
        self.cache.lock().open_digests.clone()
    }

    /// Returns the scheduled benchmarks whose file exists or is in use, in the order of their rounds.
    pub fn list_scheduled(&self) -> Vec<BenchmarkDigest> {
        let schemas = self.inventory.borrow().scheduled.clone();
        let mut scheduled: Vec<_> = schemas.keys().copied().collect();
        scheduled.sort_by_key(|digest| schemas[digest].keys().next());
        let is_cached = |digest| self.cache.lock().contains_entry(digest);
        scheduled.into_iter().filter(|d| self.contains_benchmark(*d) || is_cached(*d)).collect()
    }

    /// Returns whether `round` may use the benchmark `digest`, which has the schema `actual`. Only a
    /// bank that knew another schema in advance could prove a score on it.
    pub fn is_schema_permitted(
        &self,
        digest: BenchmarkDigest,
        round: Round,
        actual: Digest,
    ) -> bool {
        let expected = self.inventory.borrow().find_expected_schema(digest, round);
        expected.is_none_or(|expected| expected == actual)
    }

    /// Returns whether `digest` is stored, and `round` may use it. It blocks.
    pub fn is_usable(&self, digest: BenchmarkDigest, round: Round) -> bool {
        // The next load finds an unreadable file, and fetches it again.
        self.contains_benchmark(digest)
            && self
                .read_summary(digest)
                .is_none_or(|actual| self.is_schema_permitted(digest, round, actual.schema_digest))
    }

    /// Checks that an earlier round needs `benchmark`, or that it has the schema `expected`, by
    /// default that of a round which it is scheduled for.
    pub(super) fn check_schema(
        &self,
        benchmark: &Benchmark,
        expected: Option<Digest>,
    ) -> Result<(), ImportError> {
        let digest = BenchmarkDigest(benchmark.get_digest());
        let (actual, inventory) =
            (Digest(benchmark.get_schema().get_digest()), self.inventory.borrow());
        let schemas = inventory.scheduled.get(&digest).into_iter().flat_map(BTreeMap::values);
        let expected = expected.or_else(|| schemas.copied().max_by_key(|schema| *schema == actual));
        let expected = expected.filter(|_| !inventory.historical.contains(&digest));
        drop(inventory);
        let Some(expected) = expected.filter(|expected| *expected != actual) else { return Ok(()) };
        tracing::error!(%digest, %expected, %actual, "refused a benchmark with another schema");
        self.inventory.send_if_modified(|inventory| {
            !inventory.historical.contains(&digest) && inventory.refused.insert(digest)
        });
        Err(ImportError::WrongSchema { expected, actual })
    }

    /// Tells the replica whether it may vote for the release `id` of the benchmark `digest`.
    pub(super) fn send_verdict(&self, id: TransactionId, digest: BenchmarkDigest) {
        let is_stored = self.contains_benchmark(digest);
        let is_valid = is_stored && self.is_usable(digest, Round::MAX);
        let verdict = if is_valid { Verdict::Valid } else { Verdict::BenchmarkUnavailable };
        self.inbox.send_event(Event::ProofVerified(id, verdict));
        if !is_stored {
            self.require_benchmark(digest, Round::MAX);
        }
    }

    /// Fetches the benchmark of a waiting proof of `round`, and tells the replica once it is stored.
    pub fn require_benchmark(&self, digest: BenchmarkDigest, round: Round) {
        loop {
            let write_count = self.inventory.borrow().write_count;
            if self.contains_benchmark(digest) {
                // It was stored meanwhile, and that event may have overtaken the proof's verdict.
                return self.inbox.send_event(Event::BenchmarkAvailable(digest));
            }
            let mut is_current = false;
            self.inventory.send_if_modified(|inventory| {
                is_current = write_count == inventory.write_count;
                is_current && inventory.mark_required(digest, round)
            });
            if is_current {
                return;
            }
        }
    }
}
