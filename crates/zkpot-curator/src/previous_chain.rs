//! Adds the benchmarks of the chain that a restored genesis continues, which no validator stores.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use zkpot_files::{FileError, FileFormat};
use zkpot_ledger::{ACTIVATION_DELAY, BenchmarkDigest, ChainId, Configuration, Round};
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
}

impl PreviousExport {
    pub(crate) fn exclude_benchmarks(&self, history: &History) -> Result<(), FileError> {
        let mut paths = self.benchmark_paths.iter();
        paths.try_for_each(|path| history.exclude_benchmarks(&[Benchmark::read_file(path)?]))
    }
}

/// Returns whether `covered_round` and `exports` cover the predecessor of `configuration`, if it has one.
/// A gap is an error unless `first_compared_round` skips earlier rounds.
pub(crate) fn check_previous_chain(
    configuration: &Configuration,
    covered_round: Option<(ChainId, Round)>,
    exports: &[PreviousExport],
    first_compared_round: Round,
) -> Result<bool, CuratorError> {
    match find_missing_rounds(configuration, covered_round, exports) {
        Some(rounds) if first_compared_round == 1 => {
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
        // A record fixes the benchmarks of the next rounds.
        Some((chain_id, round)) if chain_id == predecessor.chain_id => round + ACTIVATION_DELAY + 1,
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
