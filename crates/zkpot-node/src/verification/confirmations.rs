//! Selects the proofs to verify again, on curve25519-dalek: all rewarded ones (rule P4), and ahead
//! of the record those of the current leaders. It has no thread and no clock.

use std::collections::{BTreeMap, HashMap, HashSet};

use zkpot_ledger::{
    BankId, Configuration, Header, MetricValue, Outcome, Record, Round, TransactionId,
};

/// The rewards of a round are still confirmed while this many later rounds are final.
const MAX_LAG_ROUND_COUNT: Round = 2;

/// A stored submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ConfirmationJob {
    pub round: Round,
    pub id: TransactionId,
    pub bank_id: BankId,
    /// Whether a record rewards it, which implies that the first verifier has accepted it.
    pub is_rewarded: bool,
}

/// A valid submission of an open round that may earn a reward.
pub(crate) struct Candidate {
    job: ConfirmationJob,
    value: MetricValue,
    rewarded_position_count: usize,
    member_count: usize,
}

impl Candidate {
    /// Returns `None` unless `header` is a submission that beats the constant classifiers.
    pub fn from_header(
        id: TransactionId,
        header: &Header,
        configuration: &Configuration,
    ) -> Option<Self> {
        let (rule, score) = (&configuration.reward_rule, &header.get_submission()?.score);
        let bank_id = configuration.find_bank_id(&header.sender)?;
        rule.metric.beats_constant_classifier(score).then(|| Self {
            job: ConfirmationJob { round: header.round, id, bank_id, is_rewarded: false },
            value: rule.metric.compute_value(score),
            rewarded_position_count: rule.count_positions(configuration.get_member_count()),
            member_count: configuration.get_member_count(),
        })
    }
}

/// The leaders with one score.
#[derive(Default)]
struct Tie {
    banks: HashSet<BankId>,
    queued_jobs: Vec<ConfirmationJob>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum JobState {
    Running,
    /// Running, and queued again at once if it fails, because it may have read its data too early.
    RunningWithRetry,
    Confirmed,
}

#[derive(Default)]
struct RoundState {
    leaders: BTreeMap<MetricValue, Tie>,
    leader_count: usize,
    /// The best score of each bank that has submitted. Only that one can be rewarded.
    best_values: HashMap<BankId, MetricValue>,
    /// The banks of which a leader has started. Each gets one such job.
    started_banks: HashSet<BankId>,
    /// The positions that are likely to stay rewarded once every expected bank has submitted.
    stable_position_count: usize,
    /// The jobs that have started and not failed.
    started_jobs: HashMap<TransactionId, JobState>,
    queued_rewards: Vec<ConfirmationJob>,
    unconfirmed_rewards: HashMap<TransactionId, ConfirmationJob>,
}

impl RoundState {
    /// Ensures that each unconfirmed reward is confirmed by a running job, or starts after this call.
    fn queue_rewards(&mut self) {
        self.queued_rewards.clear();
        for job in self.unconfirmed_rewards.values() {
            match self.started_jobs.get_mut(&job.id) {
                Some(state) => *state = JobState::RunningWithRetry,
                None => self.queued_rewards.push(*job),
            }
        }
    }

    /// Removes the submission of `bank_id` with `value`, if it is still a leader.
    fn remove_leader(&mut self, bank_id: BankId, value: MetricValue) {
        let Some(tie) = self.leaders.get_mut(&value) else { return };
        if tie.banks.remove(&bank_id) {
            tie.queued_jobs.retain(|job| job.bank_id != bank_id);
            self.leader_count -= 1;
        }
    }

    /// Returns the best score that has a queued job and a stable position.
    fn find_queued_tie(&self) -> Option<MetricValue> {
        let mut position = 0;
        let mut stable_ties = self.leaders.iter().rev().take_while(|(_, tie)| {
            position += tie.banks.len();
            position - tie.banks.len() < self.stable_position_count
        });
        stable_ties.find(|(_, tie)| !tie.queued_jobs.is_empty()).map(|(value, _)| *value)
    }
}

#[derive(Default)]
pub(super) struct Confirmations {
    /// The two open rounds and the last final ones.
    rounds: BTreeMap<Round, RoundState>,
    /// The number of banks that the last record scored. Without one, every member is expected.
    expected_bank_count: Option<usize>,
}

impl Confirmations {
    /// Queues the proof of `candidate` for as long as its score would earn a reward.
    pub fn add_candidate(&mut self, candidate: Candidate) {
        let state = self.rounds.entry(candidate.job.round).or_default();
        let bank_id = candidate.job.bank_id;
        if let Some(&value) = state.best_values.get(&bank_id) {
            if value >= candidate.value {
                return;
            }
            state.remove_leader(bank_id, value);
        }
        state.best_values.insert(bank_id, candidate.value);
        let tie = state.leaders.entry(candidate.value).or_default();
        tie.banks.insert(bank_id);
        tie.queued_jobs.extend((!state.started_banks.contains(&bank_id)).then_some(candidate.job));
        state.leader_count += 1;
        let bank_count = state.best_values.len();
        let expected_count = self.expected_bank_count.unwrap_or(candidate.member_count);
        state.stable_position_count = (candidate.rewarded_position_count * bank_count)
            .div_ceil(expected_count.max(bank_count));
        while let Some(last_tie) = state.leaders.first_entry()
            && state.leader_count - last_tie.get().banks.len() >= candidate.rewarded_position_count
        {
            state.leader_count -= last_tie.remove().banks.len();
        }
    }

    /// Abandons the rounds that lag too far behind `final_round`, and repeats the others' failed jobs.
    pub fn handle_final_round(&mut self, final_round: Round) {
        self.rounds.retain(|&round, state| {
            let proof_count = state.unconfirmed_rewards.len();
            let is_kept = round + MAX_LAG_ROUND_COUNT >= final_round;
            if !is_kept && proof_count > 0 {
                tracing::error!(round, proof_count, "abandoned the second verification of rewards");
            }
            is_kept && (round >= final_round || proof_count > 0)
        });
        self.retry_rewards();
    }

    /// Repeats the jobs of rewards that have failed or are about to, because their data may be readable now.
    pub fn retry_rewards(&mut self) {
        self.rounds.values_mut().for_each(RoundState::queue_rewards);
    }

    /// Queues the rewarded proofs of `record`, and returns whether all are confirmed already.
    pub fn require_rewards(&mut self, record: &Record) -> bool {
        let round = record.header.round;
        let scored = record.entries.iter().filter(|e| matches!(e.outcome, Outcome::Scored { .. }));
        self.expected_bank_count = Some(scored.count());
        let started_jobs = self.rounds.remove(&round).unwrap_or_default().started_jobs;
        let state =
            self.rounds.entry(round).or_insert(RoundState { started_jobs, ..Default::default() });
        for entry in &record.entries {
            let Outcome::Scored { bank: bank_id, reward: 1.., .. } = entry.outcome else {
                continue;
            };
            let id = entry.header.compute_id();
            let job = ConfirmationJob { round, id, bank_id, is_rewarded: true };
            if state.started_jobs.get(&id) != Some(&JobState::Confirmed) {
                state.unconfirmed_rewards.insert(id, job);
            }
        }
        state.queue_rewards();
        state.unconfirmed_rewards.is_empty()
    }

    pub fn count_queued_rewards(&self) -> usize {
        self.rounds.values().map(|state| state.queued_rewards.len()).sum()
    }

    pub fn has_queued_leader(&self) -> bool {
        self.rounds.values().any(|state| state.find_queued_tie().is_some())
    }

    pub fn start_reward(&mut self) -> Option<ConfirmationJob> {
        self.start_job(|state| state.queued_rewards.pop())
    }

    /// Returns the best queued leader, which is the least likely to be displaced.
    pub fn start_leader(&mut self) -> Option<ConfirmationJob> {
        self.start_job(|state| {
            let job = state.leaders.get_mut(&state.find_queued_tie()?)?.queued_jobs.pop()?;
            state.started_banks.insert(job.bank_id);
            Some(job)
        })
    }

    /// Notes that the proof of `job` is valid, and returns whether it was its round's last reward.
    pub fn record_confirmation(&mut self, job: &ConfirmationJob) -> bool {
        let Some(state) = self.rounds.get_mut(&job.round) else { return false };
        state.started_jobs.insert(job.id, JobState::Confirmed);
        state.unconfirmed_rewards.remove(&job.id).is_some() && state.unconfirmed_rewards.is_empty()
    }

    /// Lets a job that has not confirmed its proof run again: a leader's once the record rewards it,
    /// and any other after [`Self::retry_rewards`].
    pub fn record_failure(&mut self, job: &ConfirmationJob) {
        if let Some(state) = self.rounds.get_mut(&job.round)
            && state.started_jobs.remove(&job.id) == Some(JobState::RunningWithRetry)
        {
            state.queued_rewards.extend(state.unconfirmed_rewards.get(&job.id));
        }
    }

    fn start_job(
        &mut self,
        take_job: impl Fn(&mut RoundState) -> Option<ConfirmationJob>,
    ) -> Option<ConfirmationJob> {
        self.rounds.values_mut().find_map(|state| {
            take_job(state).inspect(|job| _ = state.started_jobs.insert(job.id, JobState::Running))
        })
    }
}

#[cfg(test)]
pub(super) mod tests {
    use zkpot_ledger::LedgerState;
    use zkpot_ledger::testing::TestConsortium;

    use super::*;

    /// Adds submissions with these true positives. A tenth of the members are rewarded, at least 3.
    pub(in crate::verification) fn add_candidates(
        member_count: usize,
        true_positives: &[u32],
    ) -> (Confirmations, Record) {
        let consortium = TestConsortium::new(1, 1, member_count);
        let (genesis, mut confirmations) = (consortium.build_genesis(), Confirmations::default());
        let sign = |(bank, &count)| consortium.sign_submission(bank, 1, count, Default::default());
        let transactions: Vec<_> = true_positives.iter().enumerate().map(sign).collect();
        let headers = transactions.iter().map(|transaction| transaction.get_header());
        for header in headers.clone() {
            let candidate = Candidate::from_header(header.compute_id(), header, &genesis);
            candidate.into_iter().for_each(|candidate| confirmations.add_candidate(candidate));
        }
        (confirmations, LedgerState::from_genesis(genesis).build_record(headers).unwrap().0)
    }

    #[test]
    fn queues_the_rewarded_positions_and_their_ties_from_the_best_on() {
        let (mut confirmations, _) = add_candidates(8, &[10, 20, 50, 0, 30, 30, 40, 15]);
        let jobs = std::iter::from_fn(|| confirmations.start_leader());
        assert_eq!(jobs.map(|job| job.bank_id).collect::<Vec<_>>(), [2, 6, 5, 4]);
    }

    #[test]
    fn skips_the_leaders_that_later_submissions_are_likely_to_displace() {
        let (mut confirmations, _) = add_candidates(100, &Vec::from_iter(1..=20));
        assert_eq!(std::iter::from_fn(|| confirmations.start_leader()).count(), 2);
    }

    #[test]
    fn expects_only_as_many_banks_as_the_last_record_scored() {
        let (_, record) = add_candidates(100, &Vec::from_iter(1..=20));
        let (consortium, mut confirmations) =
            (TestConsortium::new(1, 1, 100), Confirmations::default());
        confirmations.require_rewards(&record);
        let genesis = consortium.build_genesis();
        for bank in 1..=20 {
            let transaction = consortium.sign_submission(bank, 2, bank as u32, Default::default());
            let header = transaction.get_header();
            let candidate = Candidate::from_header(header.compute_id(), header, &genesis);
            confirmations.add_candidate(candidate.unwrap());
        }
        assert_eq!(std::iter::from_fn(|| confirmations.start_leader()).count(), 10);
    }

    #[test]
    fn repeats_the_failed_job_of_a_leader_for_its_reward() {
        for fails_first in [true, false] {
            let (mut confirmations, record) = add_candidates(1, &[40]);
            let job = confirmations.start_leader().unwrap();
            fails_first.then(|| confirmations.record_failure(&job));
            assert!(!confirmations.require_rewards(&record));
            (!fails_first).then(|| confirmations.record_failure(&job));
            assert_eq!(confirmations.start_reward().map(|job| job.id), Some(job.id));
        }
    }

    #[test]
    fn starts_one_leader_of_a_bank_that_keeps_improving() {
        let consortium = TestConsortium::new(1, 1, 1);
        let (genesis, mut confirmations) = (consortium.build_genesis(), Confirmations::default());
        let started_jobs = (41..=48).filter_map(|true_positives| {
            let transaction = consortium.sign_submission(0, 1, true_positives, Default::default());
            let header = transaction.get_header();
            let candidate = Candidate::from_header(header.compute_id(), header, &genesis);
            confirmations.add_candidate(candidate.unwrap());
            confirmations.start_leader()
        });
        assert_eq!(started_jobs.count(), 1);
    }

    #[test]
    fn confirms_and_retries_rewards_after_later_rounds_are_final() {
        let (mut confirmations, record) = add_candidates(1, &[40]);
        confirmations.require_rewards(&record);
        let results = [2, 3, 4].map(|final_round| {
            confirmations.handle_final_round(final_round);
            confirmations.start_reward().inspect(|job| confirmations.record_failure(job)).is_some()
        });
        assert_eq!(results, [true, true, false]);
    }

    #[test]
    fn repeats_a_failed_reward_once_for_a_repair_that_ends_during_or_after_its_job() {
        for fails_first in [true, false] {
            let (mut confirmations, record) = add_candidates(1, &[40]);
            confirmations.require_rewards(&record);
            let job = confirmations.start_reward().unwrap();
            fails_first.then(|| confirmations.record_failure(&job));
            confirmations.retry_rewards();
            (!fails_first).then(|| confirmations.record_failure(&job));
            assert_eq!(confirmations.start_reward(), Some(job));
            confirmations.record_failure(&job);
            assert_eq!(confirmations.start_reward(), None);
        }
    }

    #[test]
    fn confirms_a_record_after_one_job_for_each_reward() {
        let (mut confirmations, record) = add_candidates(4, &[40, 30, 20, 10]);
        let [finished, running] = [(); 2].map(|()| confirmations.start_leader().unwrap());
        assert!(!confirmations.record_confirmation(&finished));
        assert!(!confirmations.require_rewards(&record));
        let last = confirmations.start_reward().unwrap();
        assert_eq!((confirmations.start_reward(), confirmations.start_leader()), (None, None));
        assert_eq!([finished, running, last].map(|job| job.bank_id), [0, 1, 2]);
        assert_eq!(
            [last, running].map(|job| confirmations.record_confirmation(&job)),
            [false, true]
        );
        assert!(confirmations.require_rewards(&record));
    }
}
