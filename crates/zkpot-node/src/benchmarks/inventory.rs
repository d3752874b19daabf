//! The state that the store shares with the exchange.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use zkpot_ledger::{BenchmarkDigest, Digest, PublicKey, Round};

/// What the peers have done about a past benchmark since its last query.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Answers {
    None,
    Offer,
    /// No peer that offered it has supplied it.
    FailedDownload,
}

/// Which benchmarks are held, and which ones should be.
#[derive(Debug, Default)]
pub(super) struct Inventory {
    /// Has one file per benchmark, named by digest. It can gain one per round, so only a scrub lists it.
    pub directory: PathBuf,
    /// Those that count as missing until this process has stored them, even if their file exists.
    pub unavailable: BTreeSet<BenchmarkDigest>,
    /// Those of all later rounds whose rows may have been released, each with the schema that it must
    /// have from a round on.
    pub scheduled: BTreeMap<BenchmarkDigest, BTreeMap<Round, Digest>>,
    /// The scheduled ones that are announced, and have no recorded release.
    pub unreleased: BTreeSet<BenchmarkDigest>,
    /// Those for which the disk has lacked space, each with whether a round needed it then.
    pub postponed: BTreeMap<BenchmarkDigest, bool>,
    /// That of the newest configuration.
    pub bank_count: usize,
    /// The scheduled ones that have turned out to have another schema, and so are not fetched.
    pub refused: BTreeSet<BenchmarkDigest>,
    /// The missing ones that earlier rounds need, whichever schema the next rounds have.
    pub historical: BTreeSet<BenchmarkDigest>,
    /// Those that a proof waits for.
    pub required: BTreeSet<BenchmarkDigest>,
    /// The missing ones that past records list. They are fetched only if a peer offers them.
    pub optional: BTreeSet<BenchmarkDigest>,
    /// What has happened to those since the scan of past benchmarks last looked.
    pub answers: BTreeMap<BenchmarkDigest, Answers>,
    /// The history counts as backfilled only up to this round, after which such a benchmark is awaited.
    pub round_limit: Round,
    /// The same until the peers have listed their public benchmarks. It does not apply during recovery.
    pub public_round_limit: Round,
    /// The current and the next feature schema, each of which should have a public benchmark.
    pub schemas: BTreeSet<Digest>,
    /// The current validators, whose answers name those benchmarks.
    pub validator_keys: BTreeSet<PublicKey>,
    /// The public benchmarks that each of them has named in the current search.
    pub public_lists: BTreeMap<PublicKey, BTreeSet<BenchmarkDigest>>,
    /// The files that this process has stored. A look-up is outdated once it changes.
    pub write_count: u64,
}

impl Inventory {
    /// Notes that a proof of `round` waits for the missing `digest`. Returns whether that is new.
    pub fn mark_required(&mut self, digest: BenchmarkDigest, round: Round) -> bool {
        // A file that the operator copies in meanwhile would wake no waiting proof.
        self.unavailable.insert(digest);
        let is_historical =
            self.find_expected_schema(digest, round).is_none() && round < Round::MAX;
        let is_refusal_lifted = is_historical && self.refused.contains(&digest);
        if is_historical {
            self.mark_historical(digest);
        }
        self.required.insert(digest) || is_refusal_lifted
    }

    /// Returns the schema that `digest` must have in `round`, unless its entry has left the schedule.
    pub fn find_expected_schema(&self, digest: BenchmarkDigest, round: Round) -> Option<Digest> {
        self.scheduled.get(&digest)?.range(..=round).next_back().map(|(_, schema)| *schema)
    }

    /// Returns whether the ledger has fixed `digest` for a round.
    pub fn is_needed(&self, digest: BenchmarkDigest) -> bool {
        self.historical.contains(&digest)
            || self.scheduled.contains_key(&digest) && !self.unreleased.contains(&digest)
    }

    /// Returns whether the download of `digest` waits for disk space.
    pub fn is_postponed(&self, digest: BenchmarkDigest) -> bool {
        self.postponed.get(&digest) == Some(&self.is_needed(digest))
    }

    pub fn mark_historical(&mut self, digest: BenchmarkDigest) {
        self.historical.insert(digest);
        self.refused.remove(&digest);
    }

    pub fn get_path(&self, digest: BenchmarkDigest) -> PathBuf {
        self.directory.join(digest.to_string())
    }
}
