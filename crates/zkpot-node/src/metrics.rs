//! Prometheus metrics. They name no bank, so they are served without authentication.

use std::sync::atomic::AtomicU64;

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use zkpot_transport::TransportMetrics;

type FloatGauge = Gauge<f64, AtomicU64>;
/// The label `peer`, with a validator's name.
type PeerLabel = [(&'static str, String); 1];

pub(crate) fn create_peer_label(name: &str) -> PeerLabel {
    [("peer", name.to_owned())]
}

/// Declares the metrics. A field's name and documentation become the metric's name and help text.
macro_rules! define_metrics {
    ($(#[doc = $help:literal] $name:ident: $type:ty = $value:expr,)+) => {
        pub(crate) struct Metrics {
            registry: Registry,
            $(#[doc = $help] pub $name: $type,)+
        }

        impl Metrics {
    /// Returns the counter of the evictions from the budget `name`.
    pub fn get_eviction_counter(&self, name: &'static str) -> Counter {
        self.evictions.get_or_create_owned(&[("budget", name)])
    }

            pub fn new() -> Self {
                let mut registry = Registry::with_prefix("zkpot");
                $(
                    let $name: $type = $value;
                    let help = $help.trim().trim_end_matches('.');
                    registry.register(stringify!($name), help, $name.clone());
                )+
                Self { registry, $($name,)+ }
            }
        }
    };
}

define_metrics! {
    /// 1 while the validator admits transactions.
    ready: Gauge = Gauge::default(),
    /// 1 while the open round has a benchmark and the validator holds it.
    has_benchmark: Gauge = Gauge::default(),
    /// 1 while the validator recovers after a start.
    recovering: Gauge = Gauge::default(),
    /// 1 while the validator may have forgotten rounds, and waits for peers or for its operator.
    rollback_suspected: Gauge = Gauge::default(),
    /// 1 if a quorum has certified a record that conflicts with a stored one.
    conflicting_record: Gauge = Gauge::default(),
    /// 1 if an invalid or disputed proof has stopped the reporting of rounds.
    reporting_stopped: Gauge = Gauge::default(),
    /// 1 while a write has exceeded its timeout.
    disk_stalled: Gauge = Gauge::default(),
    /// 1 while clients' input waits for over a second, or is discarded for load.
    behind: Gauge = Gauge::default(),
    /// The free space of the data directory's file system.
    disk_available_bytes: Gauge = Gauge::default(),
    /// What the consortium needs of each resource, by the formulas and in the units of the operator's manual.
    resource_required: Family<[(&'static str, &'static str); 1], Gauge> = Family::default(),
    /// This validator's limit on each resource, in the same units.
    resource_available: Family<[(&'static str, &'static str); 1], Gauge> = Family::default(),
    /// The validator's wall clock, in Unix time.
    time_seconds: FloatGauge = Gauge::default(),
    /// The time between two deadlines.
    round_duration_seconds: FloatGauge = Gauge::default(),
    /// The time since the deadline of the oldest round that is not reported, or 0.
    report_delay_seconds: FloatGauge = Gauge::default(),
    /// The validators that a certificate needs.
    quorum_size: Gauge = Gauge::default(),
    /// The peers whose key two processes use.
    duplicated_peers: Gauge = Gauge::default(),
    /// The rolling holdouts that are announced and not in use yet, without those whose release is overdue.
    queued_holdouts: Gauge = Gauge::default(),
    /// The age of the rolling holdout in use over max_benchmark_age_seconds, or 0.
    holdout_age_ratio: FloatGauge = Gauge::default(),
    /// The round that is open by the validator's clock.
    open_round: Gauge = Gauge::default(),
    /// The last round whose record is stored.
    final_round: Gauge = Gauge::default(),
    /// The last round that readers see.
    reported_round: Gauge = Gauge::default(),
    /// Every proof up to this round is verified and stored, and so is every benchmark that a peer has.
    backfilled_round: Gauge = Gauge::default(),
    /// The holdouts with a recorded release that neither this validator nor a connected one has.
    lost_holdouts: Gauge = Gauge::default(),
    /// Every record from this round on is stored. It falls to 1 after a start from a peer's state.
    first_stored_round: Gauge = Gauge::default(),
    /// The states that were adopted from a peer.
    adopted_states: Counter = Counter::default(),
    /// The transactions admitted to the open rounds.
    admitted_transactions: Gauge = Gauge::default(),
    /// The proofs that await a verdict or a benchmark.
    pending_verifications: Gauge = Gauge::default(),
    /// The other validators that are not suspected.
    reachable_peers: Gauge = Gauge::default(),
    /// 1 while the peer is not suspected.
    peer_reachable: Family<PeerLabel, Gauge> = Family::default(),
    /// The smoothed round trip to the peer.
    peer_round_trip_seconds: Family<PeerLabel, FloatGauge> = Family::default(),
    /// 1 if the peer was late or absent in the last round, by this validator's timeline.
    peer_late: Family<PeerLabel, Gauge> = Family::default(),
    /// The peer's longest delay in the last round, by this validator's timeline.
    peer_delay_seconds: Family<PeerLabel, FloatGauge> = Family::default(),
    /// The rounds in which the peer made conflicting signatures.
    peer_conflicts: Family<PeerLabel, Counter> = Family::default(),
    /// The time from the last round's deadline to the end of each phase.
    round_phase_seconds: Family<[(&'static str, &'static str); 1], FloatGauge> = Family::default(),
    /// The time from the last round's deadline to its report, by what the validator waited for.
    round_wait_seconds: Family<[(&'static str, &'static str); 1], FloatGauge> = Family::default(),
    /// The bytes in the send queues of all peers.
    peer_queued_bytes: Gauge = Gauge::default(),
    /// The open connections of the API.
    api_connections: Gauge = Gauge::default(),
    /// The answers to admission requests, one per member of each response, by outcome: vote, unverified_vote, pending, admitted, ack, saved or an error code.
    attempts: Family<[(&'static str, &'static str); 1], Counter> = Family::default(),
    /// The requests past their client's quota, which were served at a low priority.
    requests_past_quota: Counter = Counter::default(),
    /// The TLS handshakes that ran at a low priority, because their address had no credit.
    background_handshakes: Counter = Counter::default(),
    /// The API connections that were closed before their handshake, because too many waited.
    refused_connections: Counter = Counter::default(),
    /// The clients' reservations that were evicted, which closes their connection, by the budget that was full.
    evictions: Family<[(&'static str, &'static str); 1], Counter> = Family::default(),
    /// The proofs that failed verification.
    invalid_proofs: Counter = Counter::default(),
    /// The proofs of leaders and rewarded banks that were verified again on curve25519-dalek.
    confirmed_proofs: Counter = Counter::default(),
    /// The rounds that were reported before their rewarded proofs were verified again.
    unconfirmed_reports: Counter = Counter::default(),
    /// The CPU time of the verifications for which no ordinary receipt waits.
    background_verification_seconds: Counter<f64, AtomicU64> = Counter::default(),
    /// The batches that the verifier threads have started, by class: receipt, demoted, admitted, leader, reward or background_request.
    verifier_batches: Family<[(&'static str, &'static str); 1], Counter> = Family::default(),
    /// The jobs in those batches, by class.
    verifier_jobs: Family<[(&'static str, &'static str); 1], Counter> = Family::default(),
    /// The CPU time of those batches, by class.
    verifier_cpu_seconds: Family<[(&'static str, &'static str); 1], Counter<f64, AtomicU64>> = Family::default(),
    /// The renewals of the verifier's secrets.
    secret_renewals: Counter = Counter::default(),
    /// The stored values that were damaged or unreadable.
    storage_read_errors: Counter = Counter::default(),
    /// The final rounds with damage that is not repaired yet.
    damaged_rounds: Gauge = Gauge::default(),
    /// The records, transactions, checkpoints and indexes that were written again after damage.
    repairs: Counter = Counter::default(),
    /// The completed checks of all stored history.
    scrubs: Counter = Counter::default(),
    /// The last round whose proofs this validator keeps only as shards.
    pruned_round: Gauge = Gauge::default(),
    /// How many validators can lie or lose their disks before a pruned proof is lost.
    history_spare_shards: Gauge = Gauge::default(),
    /// What that number should at least be. Both are 0 while nothing is pruned.
    history_required_spare_shards: Gauge = Gauge::default(),
    /// The complete periods whose pack or shard this validator lacks.
    history_incomplete_periods: Gauge = Gauge::default(),
    /// The periods that are older than the log's retention time, and not pruned.
    history_overdue_periods: Gauge = Gauge::default(),
    /// The rounds' proofs and the holdouts that were decoded from shards.
    reconstructions: Counter = Counter::default(),
    /// The peers' replies about old history that failed verification.
    invalid_history_replies: Counter = Counter::default(),
    /// The bytes of the frames sent to peers.
    peer_sent_bytes: Counter = Counter::default(),
    /// The bytes of the frames received from peers.
    peer_received_bytes: Counter = Counter::default(),
    /// The messages dropped because a peer's send queue was full.
    peer_dropped_messages: Counter = Counter::default(),
    /// The established links that failed.
    peer_disconnects: Counter = Counter::default(),
    /// The connections to the peer listener that failed the handshake.
    peer_refused_connections: Counter = Counter::default(),
    /// The relays of proofs that have ended, by outcome: decoded, mismatched, abandoned or evicted.
    relays: Family<[(&'static str, &'static str); 1], Counter> = Family::default(),
    /// The relays that wait for pieces or for their decoding.
    open_relays: Gauge = Gauge::default(),
    /// The memory of the received pieces.
    relay_memory_bytes: Gauge = Gauge::default(),
    /// The longest recent wait of a piece for a thread of this validator, or for its uplink.
    relay_backlog_seconds: FloatGauge = Gauge::default(),
    /// The bytes sent on relay connections, which peer_sent_bytes omits.
    relay_sent_bytes: Counter = Counter::default(),
    /// The bytes received on relay connections, which peer_received_bytes omits.
    relay_received_bytes: Counter = Counter::default(),
    /// The pieces that a peer's send queue dropped as stale, or because it was full.
    relay_dropped_pieces: Counter = Counter::default(),
    /// The peer's pieces that contradicted their relay's plan.
    peer_invalid_pieces: Family<PeerLabel, Counter> = Family::default(),
    /// The time from the arrival of a vote request to a durable vote that precedes the verification.
    unverified_vote_seconds: Histogram = create_latency_histogram(),
    /// The time from the arrival of a vote request to its durable, verified vote.
    vote_seconds: Histogram = create_latency_histogram(),
    /// The time from the arrival of a sender's admission certificate to its durable ack.
    ack_seconds: Histogram = create_latency_histogram(),
    /// The time that an accepted connection with credit waits for an API thread.
    handshake_wait_seconds: Histogram = create_latency_histogram(),
    /// The time from a client request's arrival, through its signature check, to the consensus thread.
    request_wait_seconds: Histogram = create_latency_histogram(),
    /// The time from the start of a relay to its decoded proofs.
    relay_seconds: Histogram = create_latency_histogram(),
    /// The time that an event waits for the consensus thread.
    event_wait_seconds: Histogram = create_latency_histogram(),
    /// The time that a proof waits for a verifier thread.
    verification_wait_seconds: Histogram = create_latency_histogram(),
    /// The time to verify one proof.
    verification_seconds: Histogram = create_latency_histogram(),
    /// The time to write and synchronize one batch.
    commit_seconds: Histogram = create_latency_histogram(),
}

/// The buckets double from 125 µs to 16 s.
fn create_latency_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.000_125, 2.0, 18))
}

impl Metrics {
    /// Returns handles of the counters that the transport increments.
    pub fn get_transport_metrics(&self) -> TransportMetrics {
        TransportMetrics {
            sent_bytes: self.peer_sent_bytes.clone(),
            received_bytes: self.peer_received_bytes.clone(),
            dropped_messages: self.peer_dropped_messages.clone(),
            disconnects: self.peer_disconnects.clone(),
            refused_connections: self.peer_refused_connections.clone(),
            relay_sent_bytes: self.relay_sent_bytes.clone(),
            relay_received_bytes: self.relay_received_bytes.clone(),
            dropped_pieces: self.relay_dropped_pieces.clone(),
        }
    }

    /// Returns the metrics in the OpenMetrics text format.
    pub fn encode_text(&self) -> String {
        let mut text = String::new();
        encode(&mut text, &self.registry).expect("writing to a String cannot fail");
        text
    }
}
