//! What a validator says about itself: to clients and to its operator.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use prometheus_client::metrics::gauge::Gauge;
use zkpot_api::{
    ApiError, Availability, ErrorCode, GatewayDetails, GatewayStatus, OPENMETRICS_MEDIA_TYPE,
    PeerStatus, Status, paths,
};
use zkpot_consensus::RollbackSuspicion;
use zkpot_ledger::{Round, get_quorum_size};

use super::response::{Failure, Responder};
use super::{Api, ApiState};
use crate::benchmarks::BenchmarkStore;
use crate::metrics::create_peer_label;

/// Random arrivals below the capacity rarely queue this many proofs.
const MIN_BACKLOG_COUNT: usize = 16;
/// How long `/metrics` waits for the file system to report its free space.
const DISK_GAUGE_TIMEOUT: Duration = Duration::from_secs(1);

impl Api {
    fn build_gateway_status(&self, status: &zkpot_consensus::Status) -> GatewayStatus {
        let view = self.view.get_ledger_view();
        let newest = view.ledger.get_newest_configuration();
        let now = self.inbox.get_clock().get_timestamp();
        let open_round = newest.timing.get_round_at(now.wall_ms);
        let round_status =
            status.active_rounds.iter().find(|round| round.round == open_round.max(1));
        let lacks_benchmark = (view.find_benchmark(open_round.max(1)))
            .is_some_and(|digest| !self.benchmarks.is_known_usable(digest, open_round.max(1)));
        let availability = match round_status {
            _ if status.is_recovering || !self.view.is_warmed_up() => Availability::Recovering,
            _ if status.has_quorum && lacks_benchmark => Availability::NoBenchmark,
            _ if status.has_quorum => Availability::Ready,
            Some(round) if !round.is_member => Availability::NotMember,
            _ => Availability::NoQuorum,
        };
        GatewayStatus {
            public_key: self.public_key,
            boot_id: self.boot_id,
            availability,
            is_quorum_overdue: !status.has_quorum,
            has_backlog: status.pending_verification_count >= MIN_BACKLOG_COUNT,
            open_round,
            reported_round: view.reported_round.unwrap_or(0),
            newest_configuration_hash: newest.get_hash(),
            quorum_round_trip_us: convert_to_microseconds(status.quorum_round_trip),
            admission_time_us: convert_to_microseconds(status.quorum_round_trip.saturating_mul(2)),
        }
    }
}

fn convert_to_microseconds(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}

/// Explains why the oldest round whose deadline has passed is not reported.
fn explain_stall(status: &zkpot_consensus::Status, time_ms: u64) -> Option<String> {
    let round = status.reported_round + 1;
    if status.is_disk_stalled {
        return Some("a write to the data directory has exceeded its timeout".into());
    }
    if let Some(other) = &status.conflicting_header {
        let round = other.header.round.min(status.final_round);
        return Some(format!("round {round}: a quorum has certified a conflicting record"));
    }
    if let Some(suspicion) = status.rollback_suspicion {
        let round = status.final_round;
        let has_history = round > 0 || status.peers.iter().any(|peer| peer.final_round > 0);
        let alternative = match suspicion {
            RollbackSuspicion::MissingRecord(_) => "",
            _ if has_history => ", or else run `zkpot validator confirm`",
            _ => {
                ", or else run `zkpot validator confirm`; only a new ledger that has never had a \
                 final round needs `--last-round 0`"
            }
        };
        return Some(format!(
            "recovering after round {round}: {suspicion}; start all validators that have kept \
             their data{alternative}"
        ));
    }
    // After a restart, the stop of reporting keeps the validator from serving.
    if let Some((round, id)) = status.invalid_admission {
        return Some(format!("round {round}: a quorum admitted {id}, whose proof is invalid"));
    }
    if status.is_recovering {
        return Some("recovering: waiting for a quorum of peers to answer".into());
    }
    if round <= status.final_round {
        let (missing, pending) =
            (status.missing_transaction_count, status.pending_verification_count);
        return Some(format!(
            "round {round}: final, and waiting for a quorum to store it, for {missing} missing \
             transactions, for {pending} verifications and for the confirmation of its rewards"
        ));
    }
    let oldest = status.active_rounds.first().filter(|oldest| oldest.deadline_ms <= time_ms)?;
    Some(format!("round {}: {}", oldest.round, oldest.phase))
}

/// Returns whether the validator admits transactions, its rounds and its newest configuration.
#[utoipa::path(get, path = paths::GATEWAY, responses((status = 200, body = GatewayDetails)))]
pub(super) async fn get_gateway(State(api): ApiState, responder: Responder) -> Response {
    let status = api.build_gateway_status(&api.view.get_status());
    let newest_rules_version = Some(zkpot_ledger::NEWEST_RULES_VERSION);
    responder.build_response(&GatewayDetails { status, newest_rules_version })
}

/// Returns the validator's state, its peers and the cause of any stall.
#[utoipa::path(
    get,
    path = paths::STATUS,
    responses((status = 200, body = Status), (status = "default", body = ApiError))
)]
pub(super) async fn get_status(State(api): ApiState, responder: Responder) -> Response {
    let (status, view) = (api.view.get_status(), api.view.get_ledger_view());
    let (gateway, names) = (api.build_gateway_status(&status), api.transport.get_peer_names());
    let peers = status.peers.iter().map(|peer| PeerStatus {
        name: names.get(&peer.public_key).cloned().unwrap_or_else(|| peer.public_key.to_string()),
        is_reachable: !peer.is_suspected,
        round_trip_us: peer.round_trip.map(convert_to_microseconds),
        final_round: peer.final_round,
        is_duplicated: api.transport.is_peer_duplicated(&peer.public_key),
    });
    let mut peers: Vec<_> = peers.collect();
    peers.sort_by(|left, right| left.name.cmp(&right.name));
    let configuration = view.ledger.get_configuration();
    let time_ms = api.inbox.get_clock().get_timestamp().wall_ms;
    let mut conflicting_headers = Vec::new();
    if let Some(other) = status.conflicting_header.as_deref() {
        let (store, round) = (Arc::clone(&api.store), other.header.round.min(status.final_round));
        let own = tokio::task::spawn_blocking(move || store.read_header(round).ok().flatten());
        conflicting_headers.extend(own.await.ok().flatten().into_iter().chain([other.clone()]));
    }
    responder.build_response(&Status {
        name: view.find_validator(&api.public_key).map(|validator| validator.name),
        version: env!("CARGO_PKG_VERSION").into(),
        chain_id: configuration.chain_id,
        time_ms,
        deadline_ms: configuration.timing.get_deadline_ms(gateway.open_round),
        gateway,
        stall_reason: explain_stall(&status, time_ms),
        peers,
        newest_rules_version: zkpot_ledger::NEWEST_RULES_VERSION,
        conflicting_headers,
        history: api.archive.get_status(),
        low_limits: api.limit_monitor.low_limits.lock().clone(),
    })
}

/// Answers while the process runs.
#[utoipa::path(get, path = paths::HEALTH, responses((status = 200, body = str)))]
pub(super) async fn get_health() -> &'static str {
    "ok\n"
}

/// Answers 200 while the validator can admit transactions.
#[utoipa::path(
    get,
    path = paths::READINESS,
    responses((status = 200, body = str), (status = 503, body = ApiError))
)]
pub(super) async fn get_readiness(State(api): ApiState) -> Response {
    let status = api.view.get_status();
    let time_ms = api.inbox.get_clock().get_timestamp().wall_ms;
    let stall_reason = explain_stall(&status, time_ms);
    let is_behind_clock = status.active_rounds.iter().all(|round| round.deadline_ms <= time_ms);
    let (code, message) = match api.build_gateway_status(&status).availability {
        // An operator empties the next validator once this one is ready.
        Availability::Ready | Availability::NoBenchmark if status.is_fetching_transactions => (
            ErrorCode::Recovering,
            "the validator is fetching the transactions that were admitted before it recovered",
        ),
        Availability::Ready => return "ready\n".into_response(),
        Availability::Recovering => {
            let reason = stall_reason.as_deref().filter(|_| status.is_recovering);
            (ErrorCode::Recovering, reason.unwrap_or("the validator is building its tables"))
        }
        // The peers may be reachable if a write hangs, or if the clock is past both open rounds.
        Availability::NoQuorum | Availability::NotMember
            if let Some(reason) = &stall_reason
                && status.is_disk_stalled =>
        {
            (ErrorCode::NoQuorum, reason.as_str())
        }
        Availability::NoQuorum if is_behind_clock => (
            ErrorCode::NoQuorum,
            "the validator cannot reach a quorum, or its clock is ahead: both open rounds are overdue",
        ),
        Availability::NoQuorum => (ErrorCode::NoQuorum, "the validator cannot reach a quorum"),
        Availability::NotMember => (ErrorCode::NoQuorum, "the validator is not in the committee"),
        // A 503 would make a load balancer block the upload of that benchmark.
        Availability::NoBenchmark => {
            let text =
                "ready, but without the open round's benchmark; run `zkpot benchmark release`\n";
            return text.into_response();
        }
    };
    (StatusCode::SERVICE_UNAVAILABLE, Failure::new(code, message)).into_response()
}

/// Returns the metrics in the OpenMetrics text format.
#[utoipa::path(get, path = paths::METRICS, responses((status = 200, body = str)))]
pub(super) async fn get_metrics(State(api): ApiState) -> Response {
    // On a hung file system, the gauge keeps its last value.
    let _ = tokio::time::timeout(DISK_GAUGE_TIMEOUT, api.update_disk_gauge()).await;
    let (status, metrics) = (api.view.get_status(), &api.metrics);
    let gateway = api.build_gateway_status(&status);
    set_gauge(&metrics.ready, gateway.availability == Availability::Ready);
    let benchmark = api.view.get_ledger_view().find_benchmark(gateway.open_round.max(1));
    set_gauge(
        &metrics.has_benchmark,
        benchmark.is_some_and(|digest| {
            api.benchmarks.is_known_usable(digest, gateway.open_round.max(1))
        }),
    );
    set_gauge(&metrics.open_round, gateway.open_round);
    set_gauge(&metrics.final_round, status.final_round);
    set_gauge(&metrics.reported_round, status.reported_round);
    let backfilled_round = api.archive.compute_complete_round(&status);
    set_gauge(&metrics.backfilled_round, backfilled_round);
    set_gauge(&metrics.first_stored_round, status.first_stored_round);
    let admitted_counts = status.active_rounds.iter().map(|round| round.admitted_count);
    set_gauge(&metrics.admitted_transactions, admitted_counts.sum::<usize>());
    set_gauge(&metrics.pending_verifications, status.pending_verification_count);
    set_gauge(&metrics.peer_queued_bytes, api.transport.count_queued_bytes());
    set_gauge(&metrics.api_connections, api.connection_slots.count_open());
    api.update_alert_gauges(&status, gateway.open_round);
    api.update_history_gauges();
    api.update_peer_gauges(&status);
    ([(header::CONTENT_TYPE, OPENMETRICS_MEDIA_TYPE)], metrics.encode_text()).into_response()
}

impl Api {
    async fn update_disk_gauge(&self) {
        let guard = Arc::clone(&self.disk_gauge_lock).lock_owned().await;
        let gauge = self.metrics.disk_available_bytes.clone();
        let update_gauge = move |store: &BenchmarkStore| {
            let _guard = guard;
            if let Ok(disk) = rustix::fs::statvfs(store.get_staging_directory()) {
                set_gauge(&gauge, disk.f_bavail.saturating_mul(disk.f_frsize));
            }
        };
        self.benchmarks.run_blocking(update_gauge).await;
    }

    fn update_peer_gauges(&self, status: &zkpot_consensus::Status) {
        let (metrics, view) = (&self.metrics, self.view.get_ledger_view());
        metrics.peer_reachable.clear();
        metrics.peer_round_trip_seconds.clear();
        for peer in &status.peers {
            let Some(validator) = view.find_validator(&peer.public_key) else { continue };
            let label = create_peer_label(&validator.name);
            set_gauge(&metrics.peer_reachable.get_or_create(&label), !peer.is_suspected);
            if let Some(round_trip) = peer.round_trip.filter(|_| !peer.is_suspected) {
                metrics.peer_round_trip_seconds.get_or_create(&label).set(round_trip.as_secs_f64());
            }
        }
    }

    fn update_history_gauges(&self) {
        let (metrics, history) = (&self.metrics, self.archive.get_status().unwrap_or_default());
        let margin = history.margin.unwrap_or_default();
        set_gauge(&metrics.pruned_round, self.store.get_pruned_round());
        set_gauge(&metrics.history_spare_shards, margin.spare_count);
        set_gauge(&metrics.history_required_spare_shards, margin.required_spare_count);
        set_gauge(&metrics.history_incomplete_periods, history.incomplete_period_count);
        set_gauge(&metrics.history_overdue_periods, history.overdue_period_count);
    }

    /// Sets the gauges that exist for `deploy/prometheus/alerts.yml`.
    fn update_alert_gauges(&self, status: &zkpot_consensus::Status, open_round: Round) {
        let (metrics, ledger) = (&self.metrics, self.view.get_ledger_view().ledger);
        let (configuration, next_round) = (ledger.get_configuration(), ledger.get_round() + 1);
        let (timing, time_ms) =
            (configuration.timing, self.inbox.get_clock().get_timestamp().wall_ms);
        let convert_to_seconds = |milliseconds: u64| milliseconds as f64 / 1000.0;
        metrics.time_seconds.set(convert_to_seconds(time_ms));
        metrics.round_duration_seconds.set(convert_to_seconds(timing.round_duration_ms));
        let delay_ms = time_ms.saturating_sub(timing.get_deadline_ms(status.reported_round + 1));
        metrics.report_delay_seconds.set(convert_to_seconds(delay_ms));
        set_gauge(&metrics.quorum_size, get_quorum_size(configuration.validators.len()));
        let reachable_members = status.peers.iter().filter(|peer| {
            !peer.is_suspected && configuration.find_validator_index(&peer.public_key).is_some()
        });
        set_gauge(&metrics.reachable_peers, reachable_members.count());
        set_gauge(&metrics.recovering, status.is_recovering);
        set_gauge(&metrics.rollback_suspected, status.rollback_suspicion.is_some());
        set_gauge(&metrics.conflicting_record, status.conflicting_header.is_some());
        set_gauge(&metrics.reporting_stopped, status.invalid_admission.is_some());
        set_gauge(&metrics.disk_stalled, status.is_disk_stalled);
        let is_duplicated = |key| self.transport.is_peer_duplicated(key);
        let duplicated_peers = status.peers.iter().filter(|peer| is_duplicated(&peer.public_key));
        set_gauge(&metrics.duplicated_peers, duplicated_peers.count());

        let holdouts = &ledger.get_holdout_queue().0;
        // The ledger keeps an announcement that its curator has withdrawn or abandoned.
        let queued_holdouts = holdouts.iter().filter(|holdout| match holdout.first_round {
            Some(first_round) => first_round > open_round,
            None => holdout.cutoff_round + zkpot_ledger::ACTIVATION_DELAY >= next_round,
        });
        set_gauge(&metrics.queued_holdouts, queued_holdouts.count());
        let is_rolling = |digest| holdouts.iter().any(|holdout| holdout.digest == digest);
        let current = ledger.get_benchmark(next_round).map(|benchmark| benchmark.scheduled);
        let age_ms = current.filter(|entry| is_rolling(entry.digest)).map_or(0, |entry| {
            time_ms.saturating_sub(timing.get_deadline_ms(entry.first_round - 1))
        });
        let max_age_seconds = f64::from(configuration.get_max_benchmark_age_seconds());
        metrics.holdout_age_ratio.set(convert_to_seconds(age_ms) / max_age_seconds);
    }
}

fn set_gauge(gauge: &Gauge, value: impl TryInto<i64>) {
    gauge.set(value.try_into().unwrap_or(i64::MAX));
}
