//! Selects the proofs to verify again, on curve25519-dalek: all rewarded ones (rule P4), and ahead
//! of the record those of the current leaders. It has no thread and no clock.

use std::collections::{BTreeMap, HashMap, HashSet};

use zkpot_ledger::{
    BankId, Configuration, Header, MetricValue, Outcome, Record, Round, TransactionId,
};

/// A stored submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ConfirmationJob {
    pub round: Round,
    pub id: TransactionId,
    pub bank_id: BankId,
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
            job: ConfirmationJob { round: header.round, id, bank_id },
            value: rule.metric.compute_value(score),
            rewarded_position_count: rule.count_positions(configuration.get_member_count()),
            member_count: configuration.get_member_count(),
        })
    }
}

/// The leaders with one score.
#[derive(Default)]
struct Tie {
    size: usize,
    queued_jobs: Vec<ConfirmationJob>,
}

#[derive(Default)]
struct RoundState {
    leaders: BTreeMap<MetricValue, Tie>,
    leader_count: usize,
    candidate_count: usize,
    /// The positions that are likely to stay rewarded once every member has submitted.
    stable_position_count: usize,
    /// The jobs that have started, and whether each has confirmed its proof.
    started_jobs: HashMap<TransactionId, bool>,
    queued_rewards: Vec<ConfirmationJob>,
    unconfirmed_rewards: HashSet<TransactionId>,
}

impl RoundState {
    /// Returns the best score that has a queued job and a stable position.
    fn find_queued_tie(&self) -> Option<MetricValue> {
        let mut position = 0;
        let mut stable_ties = self.leaders.iter().rev().take_while(|(_, tie)| {
            position += tie.size;
            position - tie.size < self.stable_position_count
        });
        stable_ties.find(|(_, tie)| !tie.queued_jobs.is_empty()).map(|(value, _)| *value)
    }
}

/// The state of the two open rounds and the last final one.
#[derive(Default)]
pub(super) struct Confirmations(BTreeMap<Round, RoundState>);

impl Confirmations {
    /// Queues the proof of `candidate` for as long as its score would earn a reward.
    pub fn add_candidate(&mut self, candidate: Candidate) {
        let state = self.0.entry(candidate.job.round).or_default();
        let tie = state.leaders.entry(candidate.value).or_default();
        tie.size += 1;
        tie.queued_jobs.push(candidate.job);
        state.leader_count += 1;
        state.candidate_count += 1;
        state.stable_position_count = (candidate.rewarded_position_count * state.candidate_count)
            .div_ceil(candidate.member_count);
        while let Some(last_tie) = state.leaders.first_entry()
            && state.leader_count - last_tie.get().size >= candidate.rewarded_position_count
        {
            state.leader_count -= last_tie.remove().size;
        }
    }

    /// Forgets the rounds before `final_round`, for which no report waits any more.
    pub fn discard_older_rounds(&mut self, final_round: Round) {
        self.0 = self.0.split_off(&final_round);
    }

    /// Queues the rewarded proofs of `record`, and returns whether all are confirmed already.
    pub fn require_rewards(&mut self, record: &Record) -> bool {
        let round = record.header.round;
        let started_jobs = self.0.remove(&round).unwrap_or_default().started_jobs;
        let state =
            self.0.entry(round).or_insert(RoundState { started_jobs, ..Default::default() });
        for entry in &record.entries {
            let Outcome::Scored { bank: bank_id, reward: 1.., .. } = entry.outcome else {
                continue;
            };
            let id = entry.header.compute_id();
            match state.started_jobs.get(&id) {
                Some(true) => continue,
                Some(false) => {}
                None => state.queued_rewards.push(ConfirmationJob { round, id, bank_id }),
            }
            state.unconfirmed_rewards.insert(id);
        }
        state.unconfirmed_rewards.is_empty()
    }

    pub fn count_queued_rewards(&self) -> usize {
        self.0.values().map(|state| state.queued_rewards.len()).sum()
    }

    pub fn has_queued_leader(&self) -> bool {
        self.0.values().any(|state| state.find_queued_tie().is_some())
    }

    pub fn start_reward(&mut self) -> Option<ConfirmationJob> {
        self.start_job(|state| state.queued_rewards.pop())
    }

    /// Returns the best queued leader, which is the least likely to be displaced.
    pub fn start_leader(&mut self) -> Option<ConfirmationJob> {
        self.start_job(|state| state.leaders.get_mut(&state.find_queued_tie()?)?.queued_jobs.pop())
    }

    /// Notes that the proof of `job` is valid, and returns whether it was its round's last reward.
    pub fn record_confirmation(&mut self, job: &ConfirmationJob) -> bool {
        let Some(state) = self.0.get_mut(&job.round) else { return false };
        state.started_jobs.insert(job.id, true);
        state.unconfirmed_rewards.remove(&job.id) && state.unconfirmed_rewards.is_empty()
    }

    /// Lets a leader's job that ended without a verdict run again if the record rewards it.
    pub fn record_failure(&mut self, job: &ConfirmationJob) {
        if let Some(state) = self.0.get_mut(&job.round) {
            state.started_jobs.remove(&job.id);
        }
    }

    fn start_job(
        &mut self,
        take_job: impl Fn(&mut RoundState) -> Option<ConfirmationJob>,
    ) -> Option<ConfirmationJob> {
        self.0.values_mut().find_map(|state| {
            take_job(state).inspect(|job| _ = state.started_jobs.insert(job.id, false))
        })
    }
}

#[cfg(test)]
pub(super) mod tests {
    use zkpot_ledger::LedgerState;
    use zkpot_ledger::testing::TestConsortium;

    use super::*;

    /// Adds submissions with these true positives. A tenth of the members are rewarded, at least 3.
    pub(in crate::workers) fn add_candidates(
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
    fn repeats_the_failed_job_of_a_leader_for_its_reward() {
        let (mut confirmations, record) = add_candidates(1, &[40]);
        let job = confirmations.start_leader().unwrap();
        confirmations.record_failure(&job);
        assert!(!confirmations.require_rewards(&record));
        assert_eq!(confirmations.start_reward(), Some(job));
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
