//! Obtains the rows of a round.

use zkpot_client::Session;
use zkpot_ledger::Round;
use zkpot_model::Benchmark;

use crate::BankError;

/// Returns the benchmark of `round`. Without curators, a local file needs no validator.
pub async fn fetch_benchmark(session: &Session, round: Round) -> Result<Benchmark, BankError> {
    let client = session.get_client();
    let scheduled = match client.get_configuration(round) {
        configuration if !configuration.has_curators() => configuration.get_benchmark(round),
        _ => client.fetch_round_benchmark(round).await?.map(|benchmark| benchmark.scheduled),
    };
    Ok(session.load_benchmark(scheduled.ok_or(BankError::NoBenchmark(round))?.digest).await?)
}
