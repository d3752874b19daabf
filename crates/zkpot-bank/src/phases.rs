//! How long each phase of a bank's round took.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use serde::{Serialize, Serializer};
use zkpot_client::SubmitReport;
use zkpot_ledger::Round;

/// The open round, the next one, and a closed one whose submission is still being sent.
const MAX_ROUND_COUNT: usize = 3;

/// A phase of a bank's round. Each starts when the one before it ends, unless that ran in an earlier round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Phase {
    /// Gets the benchmark and its table, from the validators or from the state directory.
    Download,
    /// Waits for the prover, and proves.
    Proving,
    /// Waits, so that the submission's time does not show a forest's secret size.
    Delay,
    /// Sends the submission, until a quorum has voted.
    Votes,
    /// Waits until f + 1 of the voters have verified the proof.
    Verdicts,
    /// Sends the certificate, until a quorum has acknowledged it.
    Receipt,
    /// From the round's deadline until the bank has verified its entry of the record.
    Result,
}

/// The durations of the phases that have run. In JSON they are milliseconds by the name of the phase.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PhaseDurations {
    durations: BTreeMap<Phase, Duration>,
    /// The time of [`Phase::Proving`] with the whole delay that hides it.
    padded_proving_time: Duration,
}

impl PhaseDurations {
    /// Returns the phases of one call to the validators. One that did not end lasts until the call's end.
    pub(crate) fn from_submit_report(report: &SubmitReport, quorum_size: usize) -> Self {
        let mut votes = Vec::from_iter(
            report
                .requests
                .iter()
                .filter_map(|request| Some((request.vote_time?, request.validator))),
        );
        votes.sort_unstable();
        let mut voters = BTreeSet::new();
        votes.retain(|(_, validator)| voters.insert(*validator));
        // A validator can return the certificate of an earlier call instead of a vote.
        let quorum_time = votes.get(quorum_size - 1).map(|(time, _)| *time);
        let quorum_time = quorum_time.into_iter().chain(report.certificate_time).min();
        let (mut phases, mut start_time) = (Self::default(), Duration::ZERO);
        for (phase, end_time) in [
            (Phase::Votes, quorum_time),
            (Phase::Verdicts, report.certificate_time),
            (Phase::Receipt, None),
        ] {
            phases.add_duration(
                phase,
                end_time.unwrap_or(report.end_time).saturating_sub(start_time),
            );
            let Some(end_time) = end_time else { break };
            start_time = end_time;
        }
        phases
    }

    /// Returns the duration of `phase`, if it has run.
    pub fn get_duration(&self, phase: Phase) -> Option<Duration> {
        self.durations.get(&phase).copied()
    }

    /// Iterates over the durations that show nothing of a forest's secret size. [`Phase::Proving`] then
    /// includes the delay, also one that was not needed, and [`Phase::Delay`] is left out.
    pub fn iterate_public_durations(&self) -> impl Iterator<Item = (Phase, Duration)> {
        self.durations.iter().filter_map(|(&phase, &duration)| match phase {
            Phase::Proving => Some((phase, self.padded_proving_time)),
            Phase::Delay => None,
            _ => Some((phase, duration)),
        })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.durations.is_empty()
    }

    pub(crate) fn add_duration(&mut self, phase: Phase, duration: Duration) {
        *self.durations.entry(phase).or_default() += duration;
    }

    /// Adds a proof that took `actual`, and that may be sent `padded` after its start.
    pub(crate) fn add_proof(&mut self, actual: Duration, padded: Duration) {
        self.add_duration(Phase::Proving, actual);
        self.padded_proving_time += padded;
    }

    pub(crate) fn merge_durations(&mut self, other: Self) {
        other
            .durations
            .into_iter()
            .for_each(|(phase, duration)| self.add_duration(phase, duration));
        self.padded_proving_time += other.padded_proving_time;
    }
}

impl Serialize for PhaseDurations {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let convert = |duration: &Duration| duration.as_micros() as f64 / 1e3;
        serializer
            .collect_map(self.durations.iter().map(|(phase, duration)| (phase, convert(duration))))
    }
}

/// The phases before the sending, of the last few rounds.
#[derive(Default)]
pub(crate) struct PhaseLog(Mutex<BTreeMap<Round, PhaseDurations>>);

impl PhaseLog {
    pub fn update_round(&self, round: Round, update: impl FnOnce(&mut PhaseDurations)) {
        let mut rounds = self.lock_rounds();
        update(rounds.entry(round).or_default());
        if rounds.len() > MAX_ROUND_COUNT {
            rounds.retain(|other, _| other.abs_diff(round) < MAX_ROUND_COUNT as Round);
        }
    }

    /// Runs `operation`, and adds its duration to `phase` of `round`.
    pub async fn measure_phase<T>(
        &self,
        round: Round,
        phase: Phase,
        operation: impl Future<Output = T>,
    ) -> T {
        let start_time = tokio::time::Instant::now();
        let result = operation.await;
        self.update_round(round, |phases| phases.add_duration(phase, start_time.elapsed()));
        result
    }

    /// Returns the phases of `round` since the last call.
    pub fn take_round(&self, round: Round) -> PhaseDurations {
        self.lock_rounds().remove(&round).unwrap_or_default()
    }

    fn lock_rounds(&self) -> MutexGuard<'_, BTreeMap<Round, PhaseDurations>> {
        self.0.lock().expect("the lock is never held across a panic")
    }
}

#[cfg(test)]
mod tests {
    use zkpot_client::{Answer, RequestRecord, SubmitOutcome};

    use super::*;

    /// Returns the milliseconds of the three phases of a call of 100 ms whose quorum has 3 validators.
    /// `votes` has each voter's index and time.
    fn list_phases(votes: &[(u8, u64)], certificate_ms: Option<u64>) -> [Option<u128>; 3] {
        let create_request = |&(index, time_ms): &(u8, u64)| RequestRecord {
            validator: [index; 32].into(),
            has_witnesses: false,
            start_time: Duration::ZERO,
            end_time: None,
            answer: Answer::Accepted,
            vote_time: Some(Duration::from_millis(time_ms)),
            verified_vote_time: None,
            ack_time: None,
        };
        let report = SubmitReport {
            repair_count: None,
            outcome: SubmitOutcome::Unknown { refusal: None },
            is_settled_by_record: false,
            start_time: std::time::Instant::now(),
            certificate_time: certificate_ms.map(Duration::from_millis),
            end_time: Duration::from_millis(100),
            requests: votes.iter().map(create_request).collect(),
        };
        let phases = PhaseDurations::from_submit_report(&report, 3);
        [Phase::Votes, Phase::Verdicts, Phase::Receipt]
            .map(|phase| phases.get_duration(phase).map(|duration| duration.as_millis()))
    }

    #[test]
    fn the_votes_end_with_a_quorum_of_distinct_validators_and_an_unfinished_phase_with_the_call() {
        let votes = [(0, 5), (1, 10), (0, 15), (3, 50), (2, 20)];
        assert_eq!(list_phases(&votes, Some(70)), [Some(20), Some(50), Some(30)]);
        assert_eq!(list_phases(&votes, None), [Some(20), Some(80), None]);
        assert_eq!(list_phases(&votes[..3], None), [Some(100), None, None]);
        assert_eq!(list_phases(&[], Some(40)), [Some(40), Some(0), Some(60)]);
    }

    #[test]
    fn the_public_durations_do_not_depend_on_the_time_of_a_padded_proof() {
        let [first, second] = [1, 7].map(|seconds| {
            let (mut phases, actual, padded) =
                (PhaseDurations::default(), Duration::from_secs(seconds), Duration::from_secs(8));
            phases.add_proof(actual, padded);
            phases.add_duration(Phase::Delay, padded - actual);
            Vec::from_iter(phases.iterate_public_durations())
        });
        assert_eq!([first, second], [[(Phase::Proving, Duration::from_secs(8))]; 2]);
    }
}
