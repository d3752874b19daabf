//! The consortium's health, from the status of every validator.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use serde::Serialize;
use tokio::sync::oneshot;
use zkpot_api::{Availability, ErrorCode, HistoryStatus, LowLimit};
use zkpot_client::{
    Endpoint, LedgerReader, ReadError, RequestError, RoundSelector, format_time, get_time_ms,
};
use zkpot_ledger::{
    ACTIVATION_DELAY, Configuration, ConfigurationChain, FinalHeader, Metric, RecordHeader, Round,
    ScheduledBenchmark, Threshold, get_quorum_size,
};

use crate::format::format_table;
use crate::history_health::{HistoryHealth, are_rounds_missing};
use crate::latency_health::{LatencyHealth, LatencySample};

/// It includes the name look-up, which takes 5 s if the first name server is down.
const STATUS_TIMEOUT: Duration = Duration::from_secs(8);
/// A round counts as delayed if it is not final this long after its deadline. While a quorum is ready,
/// it counts as stalled only after the settlement interval as well.
pub const STALL_THRESHOLD_MS: u64 = 3_000;
/// A correct validator gives its latest header, and two as evidence of a fork.
const MAX_HEADER_COUNT: usize = 3;

/// Asks every validator for its status.
pub async fn collect_report(reader: &LedgerReader) -> Report {
    let time_ms = get_time_ms();
    let (validators, latest) = query_consortium(reader).await;
    let read_error = latest.as_ref().err().map(ToString::to_string);
    let latest = latest.ok();
    let final_round =
        latest.as_ref().map(|latest| latest.as_ref().map_or(0, |header| header.round));
    let timing = reader.get_chain().get_newest().timing;
    let open_round = find_open_round(timing.get_round_at(time_ms), final_round);
    let is_ready = |row: &&ValidatorRow| row.availability == Some(Availability::Ready);
    let ready_count = validators.iter().filter(is_ready).count();
    let quorum_size = get_quorum_size(validators.len());
    let is_overdue = |round: Round, allowed_delay_ms: u64| {
        timing.get_deadline_ms(round) + allowed_delay_ms + STALL_THRESHOLD_MS < time_ms
    };
    let delayed_round = final_round.map(|round| round + 1).filter(|round| is_overdue(*round, 0));
    let stalled_round = delayed_round.filter(|round| {
        ready_count < quorum_size
            || is_overdue(*round, reader.get_configuration(*round).get_settlement_interval_ms())
    });
    let configuration = reader.get_configuration(open_round);
    let open_round_terms = (latest.as_ref())
        .and_then(|latest| find_round_terms(&configuration, latest.as_ref(), open_round.max(1)));
    // A new ledger has the same time for its first holdout as for each later one.
    let ledger_age_seconds = time_ms.saturating_sub(timing.start_time_ms) / 1000;
    let lacks_benchmark = open_round_terms.as_ref().map(|terms| terms.benchmark.is_none());
    let lacks_holdout = if configuration.has_curators() { lacks_benchmark } else { Some(false) };
    let max_age_seconds = configuration.get_max_benchmark_age_seconds().into();
    let is_benchmark_expired =
        lacks_holdout.map(|is_lacking| is_lacking && ledger_age_seconds > max_age_seconds);
    // A recorded change may already supply the later rounds.
    let newest = Arc::clone(reader.get_chain().get_newest());
    let lacks_benchmark_source =
        final_round.is_some() && !newest.has_curators() && newest.schedule.is_empty();
    let refusal_count = validators.iter().filter(|row| row.is_key_refused).count();
    let is_key_refused = Threshold::OneCorrect.is_reached(refusal_count, validators.len());
    // More witnesses than may lie are needed.
    let witnesses = validators.iter().filter(|row| !row.duplicated_peers.is_empty());
    let has_duplicate = witnesses.count() > validators.len() - quorum_size;
    let conflicting_round = find_conflicting_round(&reader.get_chain(), &validators);
    let statuses = validators.iter().filter_map(|row| row.history.as_ref());
    let history = HistoryHealth::from_statuses(statuses, validators.len());
    let recovered_rows = (validators.iter())
        .filter(|row| row.availability.is_some_and(|state| state != Availability::Recovering));
    let lacks_rounds =
        are_rounds_missing(recovered_rows.map(|row| row.history.as_ref()), validators.len());
    let samples = validators.iter().filter_map(|row| row.latency_sample.as_ref());
    let latency = LatencyHealth::from_samples(reader, final_round, samples);
    Report {
        latency,
        is_healthy: ready_count >= quorum_size
            && final_round.is_some()
            && stalled_round.is_none()
            && is_benchmark_expired != Some(true)
            && !(lacks_benchmark_source && lacks_benchmark == Some(true))
            && !is_key_refused
            && !has_duplicate
            && conflicting_round.is_none()
            && !lacks_rounds
            && history.as_ref().is_none_or(HistoryHealth::is_readable),
        open_round,
        open_round_terms,
        deadline: format_time(timing.get_deadline_ms(open_round)),
        final_round,
        read_error,
        is_key_refused,
        delayed_round,
        stalled_round,
        conflicting_round,
        lacks_holdout,
        is_benchmark_expired,
        lacks_benchmark_source,
        ready_count,
        quorum_size,
        history,
        lacks_rounds,
        validators,
    }
}

/// Returns each validator's status, and the header of the latest final round.
async fn query_consortium(
    reader: &LedgerReader,
) -> (Vec<ValidatorRow>, Result<Option<RecordHeader>, ReadError>) {
    let (endpoints, timer) = (reader.get_endpoints(), tokio::time::sleep(STATUS_TIMEOUT));
    let (validator_count, (count_sender, count_receiver)) = (endpoints.len(), oneshot::channel());
    let queries = async {
        let rows = join_all(endpoints.into_iter().map(query_validator)).await;
        let _ = count_sender.send(rows.iter().filter(|row| row.availability.is_some()).count());
        rows
    };
    // Each step of the read waits for the silent validators, unless more than f have answered.
    let timeout = async {
        let answer_count = count_receiver.await.ok()?;
        timer.await;
        let is_confirmed = Threshold::OneCorrect.is_reached(answer_count, validator_count);
        (!is_confirmed).then_some(ReadError::Unconfirmed { answer_count, validator_count })
    };
    let read = async {
        tokio::select! {
            read = reader.fetch_latest_header() => Ok(read?.value.map(|each| each.into_inner().header)),
            Some(error) = timeout => Err(error),
        }
    };
    join(queries, read).await
}

/// A slow read or clock can make `clock_round` final, and no later record states its benchmark.
fn find_open_round(clock_round: Round, final_round: Option<Round>) -> Round {
    let next_round = final_round.filter(|round| *round > 0).map_or(0, |round| round + 1);
    clock_round.max(next_round)
}

/// Returns `None` if a record after `latest` can still change the terms of `round`.
fn find_round_terms(
    configuration: &Configuration,
    latest: Option<&RecordHeader>,
    round: Round,
) -> Option<RoundTerms> {
    let is_determined = round <= latest.map_or(0, |header| header.round) + ACTIVATION_DELAY;
    let benchmark = match latest.and_then(|header| header.find_benchmark(round)) {
        Some(benchmark) => benchmark.map(|benchmark| benchmark.scheduled),
        None => configuration.get_benchmark(round),
    };
    is_determined.then_some(RoundTerms {
        round,
        metric: configuration.reward_rule.metric,
        benchmark,
    })
}

/// Returns the lowest round for which the validators' certified headers give two record hashes.
fn find_conflicting_round(chain: &ConfigurationChain, rows: &[ValidatorRow]) -> Option<Round> {
    let headers = rows.iter().flat_map(|row| row.headers.iter().take(MAX_HEADER_COUNT));
    let headers = headers.filter_map(|header| chain.verify_header(header.clone()).ok());
    let hashes = headers.flat_map(|verified| {
        let header = &verified.header;
        [
            (header.round.saturating_sub(1), header.previous_hash),
            (header.round, header.compute_hash()),
        ]
    });
    let mut first_hashes = BTreeMap::new();
    let conflicts =
        hashes.filter(|(round, hash)| first_hashes.entry(*round).or_insert(*hash) != hash);
    conflicts.map(|(round, _)| round).min()
}

#[derive(Serialize)]
pub struct Report {
    pub is_healthy: bool,
    open_round: Round,
    /// Those of round 1 before it opens, and `None` while they are unknown.
    open_round_terms: Option<RoundTerms>,
    deadline: String,
    /// Verified, unlike the validators' own statements below.
    final_round: Option<Round>,
    /// Why `final_round` is unknown.
    read_error: Option<String>,
    /// Whether more than f validators refuse the configured key.
    pub is_key_refused: bool,
    /// A round that is overdue, even if validators may still be waiting for on-time submissions.
    delayed_round: Option<Round>,
    stalled_round: Option<Round>,
    /// A round of which quorums have certified two different records.
    conflicting_round: Option<Round>,
    /// This and the next field are `None` while the open round's holdout is unknown.
    lacks_holdout: Option<bool>,
    is_benchmark_expired: Option<bool>,
    /// Whether the newest configuration has neither a curator nor a scheduled benchmark.
    lacks_benchmark_source: bool,
    ready_count: usize,
    quorum_size: usize,
    history: Option<HistoryHealth>,
    /// Whether at most f validators hold every final round.
    lacks_rounds: bool,
    #[serde(flatten)]
    latency: LatencyHealth,
    validators: Vec<ValidatorRow>,
}

#[derive(Serialize)]
struct RoundTerms {
    round: Round,
    metric: Metric,
    benchmark: Option<ScheduledBenchmark>,
}

#[derive(Default, Serialize)]
struct ValidatorRow {
    name: String,
    /// Why this client got no status.
    error: Option<String>,
    /// Whether that is `unauthorized`. Anyone can read `availability` and `reported_round`.
    is_key_refused: bool,
    availability: Option<Availability>,
    version: Option<String>,
    reported_round: Option<Round>,
    /// Its clock minus the local one, without the part that the round trip can explain.
    clock_offset_ms: Option<i128>,
    /// The shorter of two requests' times, in milliseconds.
    response_time_ms: Option<u128>,
    #[serde(skip)]
    latency_sample: Option<LatencySample>,
    unreachable_peers: Vec<String>,
    /// The peers whose key two processes use.
    duplicated_peers: Vec<String>,
    stall_reason: Option<String>,
    history: Option<HistoryStatus>,
    low_limits: Vec<LowLimit>,
    /// Its latest header and its evidence of a fork, not verified yet.
    #[serde(skip)]
    headers: Vec<FinalHeader>,
}

async fn query_validator(endpoint: Arc<Endpoint>) -> ValidatorRow {
    let name = endpoint.get_validator().name.clone();
    let mut gateway = None;
    let query = async {
        // This request opens the connection, so the next one takes a single round trip.
        gateway = Some(endpoint.fetch_gateway_status().await?);
        let start_time_ms = get_time_ms();
        let status = endpoint.fetch_status().await?;
        let request_time_ms = start_time_ms..=get_time_ms();
        let latest = endpoint.fetch_header(RoundSelector::Latest, Duration::ZERO).await.ok();
        Ok((status, request_time_ms, latest))
    };
    let result = tokio::time::timeout(STATUS_TIMEOUT, query).await;
    let timeout = || Err(RequestError::Unanswered(format!("timeout of {STATUS_TIMEOUT:?}")));
    match result.unwrap_or_else(|_| timeout()) {
        Ok((status, request_time_ms, latest)) => {
            let status_time = Duration::from_millis(
                request_time_ms.end().saturating_sub(*request_time_ms.start()),
            );
            let sample =
                LatencySample::fetch(&endpoint, status.gateway.reported_round, status_time).await;
            let local_time_ms =
                status.time_ms.max(*request_time_ms.start()).min(*request_time_ms.end());
            let duplicated_peers = status.peers.iter().filter(|peer| peer.is_duplicated);
            let duplicated_peers = duplicated_peers.map(|peer| peer.name.clone()).collect();
            let unreachable_peers = status.peers.into_iter().filter(|peer| !peer.is_reachable);
            ValidatorRow {
                name,
                error: None,
                is_key_refused: false,
                availability: Some(status.gateway.availability),
                version: Some(status.version),
                reported_round: Some(status.gateway.reported_round),
                clock_offset_ms: Some(i128::from(status.time_ms) - i128::from(local_time_ms)),
                response_time_ms: Some(sample.response_time.as_millis()),
                latency_sample: Some(sample),
                unreachable_peers: unreachable_peers.map(|peer| peer.name).collect(),
                duplicated_peers,
                stall_reason: status.stall_reason,
                history: status.history,
                low_limits: status.low_limits,
                headers: latest.into_iter().chain(status.conflicting_headers).collect(),
            }
        }
        Err(error) => {
            let gateway = gateway.filter(|_| error.get_code() == Some(ErrorCode::Unauthorized));
            ValidatorRow {
                name,
                error: Some(error.to_string()),
                is_key_refused: gateway.is_some(),
                availability: gateway.map(|gateway| gateway.availability),
                reported_round: gateway.map(|gateway| gateway.reported_round),
                ..Default::default()
            }
        }
    }
}

impl Report {
    /// Returns whether a quorum would be ready if it held the open round's benchmark.
    fn lacks_only_benchmark(&self) -> bool {
        let is_lacking = |row: &&ValidatorRow| row.availability == Some(Availability::NoBenchmark);
        self.ready_count + self.validators.iter().filter(is_lacking).count() >= self.quorum_size
    }

    /// Writes each distinct statement once, with the validators that make it.
    fn write_statements(
        &self,
        formatter: &mut fmt::Formatter<'_>,
        get_statement: impl Fn(&ValidatorRow) -> Option<String>,
    ) -> fmt::Result {
        let mut names_by_statement = BTreeMap::<_, Vec<_>>::new();
        for row in &self.validators {
            if let Some(statement) = get_statement(row) {
                names_by_statement.entry(statement).or_default().push(row.name.as_str());
            }
        }
        (names_by_statement.iter()).try_for_each(|(statement, names)| {
            writeln!(formatter, "{statement}\n  according to {}", names.join(", "))
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.validators.iter().enumerate().map(|(index, row)| {
            let state = row.availability.map(|availability| format!("{availability:?}"));
            [
                index.to_string(),
                row.name.clone(),
                row.reported_round.map(|round| round.to_string()).unwrap_or_default(),
                row.clock_offset_ms.map(|offset| format!("{offset:+} ms")).unwrap_or_default(),
                row.response_time_ms.map(|time_ms| format!("{time_ms} ms")).unwrap_or_default(),
                row.version.clone().unwrap_or_default(),
                row.error.clone().or(state).unwrap_or_default(),
            ]
        });
        let header = ["Index", "Validator", "Final round", "Clock", "Response", "Version", "State"];
        writeln!(formatter, "{}\n", format_table(header, rows))?;
        writeln!(formatter, "Open round:  {}, until {}", self.open_round, self.deadline)?;
        let final_round = self.final_round.map_or("unknown".to_owned(), |round| round.to_string());
        writeln!(formatter, "Final round: {final_round}")?;
        let (ready_count, validator_count) = (self.ready_count, self.validators.len());
        writeln!(
            formatter,
            "Ready:       {ready_count} of {validator_count}; a quorum is {}",
            self.quorum_size
        )?;
        write!(formatter, "{}", self.latency)?;
        self.history
            .iter()
            .try_for_each(|history| writeln!(formatter, "History:     {history}"))?;
        self.write_statements(formatter, |row| {
            let names = Some(&row.history.as_ref()?.needed_retired_validators)
                .filter(|names| !names.is_empty())?;
            Some(format!("Keep running, for their history: {}", names.join(", ")))
        })?;
        self.write_statements(formatter, |row| {
            let peers = Some(&row.unreachable_peers).filter(|peers| !peers.is_empty())?;
            Some(format!("Unreachable or recovering peers: {}", peers.join(", ")))
        })?;
        self.write_statements(formatter, |row| {
            let peers = Some(&row.duplicated_peers).filter(|peers| !peers.is_empty())?;
            Some(format!("Two processes use the key of: {}", peers.join(", ")))
        })?;
        self.write_statements(formatter, |row| {
            let limits = Vec::from_iter(row.low_limits.iter().map(ToString::to_string));
            (!limits.is_empty()).then(|| format!("Limits that are too low: {}", limits.join("; ")))
        })?;
        if self.stalled_round.or(self.conflicting_round).is_some() || self.final_round.is_none() {
            self.write_statements(formatter, |row| {
                Some(format!("Stalled in {}", row.stall_reason.as_ref()?))
            })?;
        } else if self.delayed_round.is_some() {
            self.write_statements(formatter, |row| {
                Some(format!("Delayed in {}", row.stall_reason.as_ref()?))
            })?;
        }
        let lacks_benchmark =
            self.open_round_terms.as_ref().is_some_and(|terms| terms.benchmark.is_none());
        match self.stalled_round {
            _ if self.is_healthy && self.lacks_holdout == Some(true) => {
                writeln!(formatter, "Healthy, but banks cannot submit before the first holdout")
            }
            _ if self.is_healthy && lacks_benchmark => {
                writeln!(formatter, "Healthy, but banks cannot submit before the next benchmark")
            }
            _ if self.is_healthy && self.lacks_benchmark_source => {
                writeln!(formatter, "Healthy, but a recorded change ends the last benchmark")
            }
            _ if self.is_healthy && !self.latency.slow_validators.is_empty() => {
                writeln!(
                    formatter,
                    "Healthy, but slow: {}",
                    self.latency.slow_validators.join(", ")
                )
            }
            _ if self.is_healthy => writeln!(formatter, "Healthy"),
            _ if let Some(round) = self.conflicting_round => writeln!(
                formatter,
                "Unhealthy: round {round} has two conflicting records; stop all validators"
            ),
            _ if self.is_key_refused => writeln!(
                formatter,
                "Unknown: the validators refuse the configured key, which is not a member's"
            ),
            Some(round) => writeln!(formatter, "Unhealthy: round {round} is overdue"),
            None if let Some(error) = &self.read_error => writeln!(formatter, "Unhealthy: {error}"),
            None if self.lacks_benchmark_source && lacks_benchmark => writeln!(
                formatter,
                "Unhealthy: no round will have a benchmark; schedule one, or appoint a curator"
            ),
            None if self.is_benchmark_expired == Some(true) => {
                writeln!(formatter, "Unhealthy: no holdout is in force; check `zkpot curator`")
            }
            None if self.history.as_ref().is_some_and(|history| !history.is_readable()) => {
                writeln!(
                    formatter,
                    "Unhealthy: pruned proofs cannot be read; start every validator that has shards"
                )
            }
            None if self.lacks_rounds => writeln!(
                formatter,
                "Unhealthy: the validators lack final rounds; run every former validator until they have fetched them"
            ),
            None if self.ready_count >= self.quorum_size => {
                writeln!(formatter, "Unhealthy: a validator runs twice; stop one of its processes")
            }
            None if self.lacks_only_benchmark() => writeln!(
                formatter,
                "Unhealthy: validators lack the benchmark of round {}; run `zkpot benchmark release`",
                self.open_round.max(1)
            ),
            None => writeln!(formatter, "Unhealthy: fewer than a quorum are ready"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::find_open_round;

    #[test]
    fn the_open_round_follows_the_last_final_one_whatever_the_clock_says() {
        let cases = [(0, Some(0)), (5, None), (5, Some(2)), (5, Some(5)), (5, Some(8))];
        assert_eq!(cases.map(|(clock, last)| find_open_round(clock, last)), [0, 5, 5, 6, 9]);
    }
}
