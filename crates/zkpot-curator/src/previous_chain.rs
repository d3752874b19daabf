//! Adds the benchmarks of the chain that a restored genesis continues, which no validator stores.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use zkpot_files::{FileError, FileFormat};
use zkpot_ledger::{BenchmarkDigest, ChainId, Configuration, RecordHeader, Round, Withdrawal};
use zkpot_model::Benchmark;

use crate::{CuratorError, History};

/// An export of an earlier chain.
pub struct PreviousExport {
    /// That chain.
    pub chain_id: ChainId,
    /// The chain that it continues, and that chain's last round.
    pub predecessor: Option<(ChainId, Round)>,
    /// The rounds whose benchmarks it has.
    pub rounds: RangeInclusive<Round>,
    /// The files of those benchmarks.
    pub benchmark_paths: Vec<PathBuf>,
    /// Their digests.
    pub benchmark_digests: BTreeSet<BenchmarkDigest>,
    /// The released holdouts of its last record, whose files an export of release 0.3 can lack.
    pub released_digests: Vec<BenchmarkDigest>,
    /// Reads the header of one of `rounds`.
    pub read_header: Box<dyn Fn(Round) -> Result<RecordHeader, FileError> + Send + Sync>,
}

impl PreviousExport {
    pub(crate) fn exclude_benchmarks(&self, history: &History) -> Result<(), FileError> {
        let mut paths = self.benchmark_paths.iter();
        paths.try_for_each(|path| history.exclude_benchmarks(&[Benchmark::read_file(path)?]))
    }

    /// Returns those of `digests` that a state directory with `covered_round` may have uploaded after
    /// it was backed up. An export lacks the rows if it preceded the upload or reached no validator
    /// that stored them, so each holdout that a later record lists counts.
    pub(crate) fn find_exposed_digests(
        &self,
        digests: &BTreeSet<BenchmarkDigest>,
        covered_round: Option<(ChainId, Round)>,
        current_chain_id: ChainId,
    ) -> Result<BTreeSet<BenchmarkDigest>, FileError> {
        let released = self.released_digests.iter().filter(|digest| digests.contains(digest));
        let mut exposed_digests = BTreeSet::from_iter(released.copied());
        for round in self.iterate_unread_rounds(covered_round, current_chain_id) {
            if exposed_digests.len() == digests.len() {
                break;
            }
            let upcoming = (self.read_header)(round)?.upcoming;
            let listed = upcoming.iter().flat_map(|upcoming| &upcoming.holdouts.0);
            exposed_digests.extend(listed.filter_map(|holdout| digests.get(&holdout.digest)));
        }
        Ok(exposed_digests)
    }

    /// Returns whether a record lists a holdout whose rows this export lacks, and that is not withdrawn.
    pub(crate) fn lacks_listed_holdout(&self) -> Result<bool, FileError> {
        let mut digests = BTreeSet::new();
        for round in self.rounds.clone() {
            let header = (self.read_header)(round)?;
            let listed = header.upcoming.iter().flat_map(|upcoming| &upcoming.holdouts.0);
            digests.extend(listed.map(|holdout| holdout.digest));
            for withdrawal in header.get_withdrawals() {
                digests.remove(&withdrawal.digest);
            }
        }
        Ok(!digests.iter().all(|digest| self.benchmark_digests.contains(digest)))
    }

    /// Returns the withdrawals of the rounds that a state directory with `covered_round` has not read.
    pub(crate) fn list_withdrawals(
        &self,
        covered_round: Option<(ChainId, Round)>,
        current_chain_id: ChainId,
    ) -> Result<Vec<Withdrawal>, FileError> {
        let mut withdrawals = Vec::new();
        for round in self.iterate_unread_rounds(covered_round, current_chain_id) {
            withdrawals.extend((self.read_header)(round)?.get_withdrawals());
        }
        Ok(withdrawals)
    }

    fn iterate_unread_rounds(
        &self,
        covered_round: Option<(ChainId, Round)>,
        current_chain_id: ChainId,
    ) -> impl Iterator<Item = Round> {
        let last_read_round = match covered_round {
            Some((chain_id, _)) if chain_id == current_chain_id => Round::MAX,
            Some((chain_id, round)) if chain_id == self.chain_id => round,
            _ => 0,
        };
        self.rounds.clone().filter(move |round| *round > last_read_round)
    }
}

/// Returns whether `covered_round` and `exports` cover the chains that `configuration` continues.
/// A gap is an error unless `ignores_missing_exports` is set.
pub(crate) fn check_previous_chain(
    configuration: &Configuration,
    covered_round: Option<(ChainId, Round)>,
    exports: &[PreviousExport],
    ignores_missing_exports: bool,
) -> Result<bool, CuratorError> {
    match find_missing_rounds(configuration, covered_round, exports) {
        Some((chain_id, rounds)) if !ignores_missing_exports => {
            let (first_round, last_round) = rounds.into_inner();
            Err(CuratorError::MissingPreviousRounds { chain_id, first_round, last_round })
        }
        rounds => Ok(rounds.is_none()),
    }
}

/// Returns the latest of the chains that `configuration` continues with a round that is neither in `exports`
/// nor up to `covered_round`, and its rounds from that one on.
fn find_missing_rounds(
    configuration: &Configuration,
    covered_round: Option<(ChainId, Round)>,
    exports: &[PreviousExport],
) -> Option<(ChainId, RangeInclusive<Round>)> {
    let predecessor = configuration.predecessor.as_ref()?;
    let mut successor_id = configuration.chain_id;
    let (mut chain_id, mut last_round) = (predecessor.chain_id, predecessor.round);
    // Nothing signs an export's predecessor, so the chains could form a cycle.
    for _ in 0..=exports.len() {
        let mut round = match covered_round {
            Some((covered_id, _)) if covered_id == successor_id => return None,
            // The directory may be a backup, whose holdouts were uploaded in the next round.
            Some((covered_id, round)) if covered_id == chain_id => round + 1,
            _ => 1,
        };
        let chain_exports = || exports.iter().filter(move |export| export.chain_id == chain_id);
        while let Some(export) = chain_exports().find(|export| export.rounds.contains(&round)) {
            round = export.rounds.end() + 1;
        }
        if round <= last_round {
            return Some((chain_id, round..=last_round));
        }
        successor_id = chain_id;
        (chain_id, last_round) = chain_exports().find_map(|export| export.predecessor)?;
    }
    None
}

#[cfg(test)]
mod tests {
    use zkpot_ledger::testing::TestConsortium;
    use zkpot_ledger::{Balances, Predecessor};

    use super::*;

    #[test]
    fn each_round_after_the_covered_one_requires_an_export() {
        let (chain_id, record_hash) = ([1; 32].into(), [2; 32].into());
        let mut consortium = TestConsortium::new(0, 4, 4);
        let balances = Balances(vec![0; 4]);
        consortium.settings.predecessor =
            Some(Predecessor { chain_id, round: 9, record_hash, balances }.into());
        let genesis = consortium.build_genesis();
        let missing_rounds =
            [7, 8, 9].map(|round| find_missing_rounds(&genesis, Some((chain_id, round)), &[]));
        assert_eq!(missing_rounds, [Some((chain_id, 8..=9)), Some((chain_id, 9..=9)), None]);
    }
}
