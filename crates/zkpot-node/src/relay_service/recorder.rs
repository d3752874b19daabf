//! Counts what the relays do, for the metrics and for each round's timeline.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use zkpot_api::RelayActivity;
use zkpot_ledger::{Round, ValidatorIndex};
use zkpot_relay::{RelayJob, RelayOutcome};
use zkpot_timeline::Distribution;

use crate::metrics::{Metrics, create_peer_label};

/// A timeline is complete within two rounds.
const MAX_ROUND_COUNT: usize = 4;

pub(super) struct RelayRecorder {
    metrics: Arc<Metrics>,
    rounds: Mutex<BTreeMap<Round, RoundRecording>>,
}

#[derive(Clone, Default)]
struct RoundRecording {
    activity: RelayActivity,
    /// Those of the decoded relays. The banks' quotas bound their number.
    durations_ms: Vec<u32>,
}

fn convert_to_ms(duration: Duration) -> u32 {
    duration.as_millis().try_into().unwrap_or(u32::MAX)
}

impl RelayRecorder {
    pub fn new(metrics: Arc<Metrics>) -> Self {
        Self { metrics, rounds: Mutex::default() }
    }

    /// Returns the activity of `round`, unless it has had none.
    pub fn summarize_round(&self, round: Round) -> Option<RelayActivity> {
        let RoundRecording { activity, durations_ms } = self.rounds.lock().get(&round)?.clone();
        let (median_ms, p99_ms) = Distribution::from_values(durations_ms)
            .map_or((0, 0), |times| (times.median_ms, times.p99_ms));
        Some(RelayActivity { median_ms, p99_ms, ..activity })
    }

    pub fn record_sending(&self, job: &RelayJob) {
        let length = job.piece.bytes.len() + size_of_val(&job.piece.path[..]);
        self.update_round(job.committee.get_round(), |recording| {
            recording.activity.sent_bytes += (length * job.recipients.len()) as u64;
        });
    }

    pub fn record_wait(&self, round: Round, wait: Duration) {
        self.update_round(round, |RoundRecording { activity, .. }| {
            activity.max_wait_ms = activity.max_wait_ms.max(convert_to_ms(wait));
        });
    }

    /// Counts a relay that has ended after `duration`, with proofs of `decoded_length` bytes.
    pub fn record_end(
        &self,
        round: Round,
        outcome: RelayOutcome,
        duration: Duration,
        decoded_length: usize,
    ) {
        let label = match outcome {
            RelayOutcome::Decoded => "decoded",
            RelayOutcome::Mismatched => "mismatched",
            RelayOutcome::Evicted => "evicted",
        };
        self.metrics.relays.get_or_create(&[("outcome", label)]).inc();
        self.update_round(round, |RoundRecording { activity, durations_ms }| {
            activity.decoded_bytes += decoded_length as u64;
            if outcome == RelayOutcome::Decoded {
                activity.decoded_count += 1;
                durations_ms.push(convert_to_ms(duration));
                self.metrics.relay_seconds.observe(duration.as_secs_f64());
            } else {
                activity.failed_count += 1;
            }
        });
    }

    /// Counts a relay that the replica has ended before it was decoded.
    pub fn record_abandonment(&self, round: Round) {
        self.metrics.relays.get_or_create(&[("outcome", "abandoned")]).inc();
        self.update_round(round, |recording| recording.activity.abandoned_count += 1);
    }

    pub fn record_invalid_piece(&self, job: &RelayJob, index: ValidatorIndex) {
        let (round, configuration) = (job.committee.get_round(), job.committee.get_configuration());
        let peer = &configuration.validators[usize::from(index)].name;
        self.metrics.peer_invalid_pieces.get_or_create(&create_peer_label(peer)).inc();
        let is_first = self.update_round(round, |recording| {
            let count = recording.activity.invalid_piece_counts.entry(index).or_default();
            *count += 1;
            *count == 1
        });
        if is_first {
            tracing::warn!(round, peer, "a validator has relayed an invalid piece");
        }
    }

    fn update_round<T>(&self, round: Round, update: impl FnOnce(&mut RoundRecording) -> T) -> T {
        let mut rounds = self.rounds.lock();
        let result = update(rounds.entry(round).or_default());
        if rounds.len() > MAX_ROUND_COUNT {
            rounds.pop_first();
        }
        result
    }
}
