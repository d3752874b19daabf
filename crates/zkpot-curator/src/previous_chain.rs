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
    /// The rounds whose benchmarks it has.
    pub rounds: RangeInclusive<Round>,
    /// The files of those benchmarks.
    pub benchmark_paths: Vec<PathBuf>,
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

/// Returns whether `covered_round` and `exports` cover the predecessor of `configuration`, if it has one.
/// A gap is an error unless `ignores_missing_exports` is set.
pub(crate) fn check_previous_chain(
    configuration: &Configuration,
    covered_round: Option<(ChainId, Round)>,
    exports: &[PreviousExport],
    ignores_missing_exports: bool,
) -> Result<bool, CuratorError> {
    match find_missing_rounds(configuration, covered_round, exports) {
        Some(rounds) if !ignores_missing_exports => {
            let (first_round, last_round) = rounds.into_inner();
            Err(CuratorError::MissingPreviousRounds { first_round, last_round })
        }
        rounds => Ok(rounds.is_none()),
    }
}

/// Returns the rounds of the predecessor of `configuration` from the first one that is neither in
/// `exports` nor up to `covered_round`.
fn find_missing_rounds(
    configuration: &Configuration,
    covered_round: Option<(ChainId, Round)>,
    exports: &[PreviousExport],
) -> Option<RangeInclusive<Round>> {
    let predecessor = configuration.predecessor.as_ref()?;
    let mut round = match covered_round {
        Some((chain_id, _)) if chain_id == configuration.chain_id => return None,
        // The directory may be a backup, whose holdouts were uploaded in the next round.
        Some((chain_id, round)) if chain_id == predecessor.chain_id => round + 1,
        _ => 1,
    };
    while let Some(export) = exports
        .iter()
        .find(|export| export.chain_id == predecessor.chain_id && export.rounds.contains(&round))
    {
        round = export.rounds.end() + 1;
    }
    (round <= predecessor.round).then_some(round..=predecessor.round)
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
        assert_eq!(missing_rounds, [Some(8..=9), Some(9..=9), None]);
    }
}
