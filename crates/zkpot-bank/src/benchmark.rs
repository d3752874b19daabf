//! Obtains the rows of a round, or of a feature schema.

use zkpot_client::{ReadError, Session};
use zkpot_ledger::{Digest, Round};
use zkpot_model::Benchmark;

use crate::BankError;

/// Returns the benchmark of `round`. Without curators, a local file needs no validator.
pub async fn fetch_benchmark(session: &Session, round: Round) -> Result<Benchmark, BankError> {
    let reader = session.get_reader();
    let scheduled = match reader.get_configuration(round) {
        configuration if !configuration.has_curators() => configuration.get_benchmark(round),
        _ => {
            reader.check_benchmark_source(round).await?;
            reader.fetch_round_benchmark(round).await?.map(|benchmark| benchmark.scheduled)
        }
    };
    Ok(session.load_benchmark(scheduled.ok_or(BankError::NoBenchmark(round))?.digest).await?)
}

/// Returns the open round and its benchmark. If it has none, as before the first holdout, this returns
/// no round, and the public benchmark of the current feature schema.
pub async fn fetch_current_benchmark(
    session: &Session,
) -> Result<(Option<Round>, Benchmark), BankError> {
    let round = session.get_next_round();
    match fetch_benchmark(session, round).await {
        Err(BankError::NoBenchmark(_)) => {
            let schema_digest =
                session.get_reader().get_configuration(round).get_schema_digest(round);
            Ok((None, fetch_schema_benchmark(session, schema_digest).await?))
        }
        result => Ok((Some(round), result?)),
    }
}

/// Returns the public benchmark of the feature schema that is scheduled for a later round.
pub async fn fetch_next_schema_benchmark(session: &Session) -> Result<Benchmark, BankError> {
    let chain = session.get_reader().get_chain();
    let next = chain.get_newest().get_next_schema(session.get_next_round());
    fetch_schema_benchmark(session, next.ok_or(BankError::NoNextSchema)?.schema_digest).await
}

async fn fetch_schema_benchmark(
    session: &Session,
    schema_digest: Digest,
) -> Result<Benchmark, BankError> {
    match session.get_reader().find_schema_benchmark(schema_digest).await {
        Err(ReadError::Absent { .. }) => Err(BankError::NoSchemaBenchmark(schema_digest)),
        digest => Ok(session.load_benchmark(digest?).await?),
    }
}
