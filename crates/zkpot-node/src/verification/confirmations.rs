//! Selects the proofs to verify again, on curve25519-dalek: all rewarded ones (rule P4), and ahead
//! of the record those of the current leaders. It has no thread and no clock.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use zkpot_ledger::{
    BankId, Configuration, Header, MetricValue, Outcome, Record, Round, TransactionId,
};

use super::batch_size::BatchSize;
use super::group_leaders::GroupLeaders;

/// The rewards of a round are still confirmed while this many later rounds are final.
const MAX_LAG_ROUND_COUNT: Round = 2;
/// Before the deadline, the leaders' share of the submissions so far may exceed their expected share of
/// all by this percentage. A large tie near the last position is thus confirmed ahead too.
const POSITION_MARGIN_PERCENT: usize = 50;

/// A stored submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ConfirmationJob {
    pub round: Round,
    pub id: TransactionId,
    pub bank_id: BankId,
    /// Whether a record rewards it, which implies that the first verifier has accepted it.
    pub is_rewarded: bool,
    /// That of the first verification. The second takes about five times as long.
    cost: Duration,
}

impl ConfirmationJob {
    fn from_header(id: TransactionId, header: &Header, bank_id: BankId) -> Option<Self> {
        let cost =
            Duration::from_micros(header.get_submission()?.estimate_verification_time().into());
        Some(Self { round: header.round, id, bank_id, is_rewarded: false, cost })
    }
}

/// The queued leaders of one round.
pub(super) struct QueuedLeaders {
    pub round: Round,
    pub count: usize,
    pub is_batch_full: bool,
}

/// A stored submission of an open round that may earn a reward.
pub(crate) struct Candidate {
    job: ConfirmationJob,
    value: MetricValue,
    rewarded_position_count: usize,
    member_count: usize,
    /// The bank's group, and the most positions that it takes, if the reward rule limits them.
    group_limit: Option<(String, usize)>,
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
        let job = ConfirmationJob::from_header(id, header, bank_id)?;
        rule.metric.beats_constant_classifier(score).then(|| Self {
            job,
            value: rule.metric.compute_value(score),
            rewarded_position_count: rule.count_positions(configuration.get_member_count()),
            member_count: configuration.get_member_count(),
            group_limit: (rule.max_group_positions)
                .and_then(|limit| Some((configuration.get_group(bank_id)?.into(), limit as usize))),
        })
    }
}

/// The leaders with one score.
#[derive(Default)]
struct Tie {
    banks: HashSet<BankId>,
    queued_jobs: Vec<ConfirmationJob>,
    /// By how many its banks exceed the limits of their groups.
    surplus_count: usize,
}

impl Tie {
    fn count_positions(&self) -> usize {
        self.banks.len().saturating_sub(self.surplus_count)
    }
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
    /// The positions that `leaders` take.
    position_count: usize,
    groups: HashMap<String, GroupLeaders>,
    /// The best score of each bank that has submitted. Only that one can be rewarded.
    best_values: HashMap<BankId, MetricValue>,
    /// The candidates whose first verification has not ended. Anyone can claim the best score.
    unverified_candidates: HashMap<TransactionId, Candidate>,
    /// The valid submissions that have no candidate, because their write has not ended.
    valid_ids: HashSet<TransactionId>,
    /// Whether the rewards are known, so that there are no leaders any more.
    has_rewards: bool,
    /// The positions that may stay rewarded once every expected bank has submitted.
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
        self.update_tie(value, |tie| {
            if tie.banks.remove(&bank_id) {
                tie.queued_jobs.retain(|job| job.bank_id != bank_id);
            }
        });
    }

    /// Applies `update` to the leaders with `value`, if there are any.
    fn update_tie(&mut self, value: MetricValue, update: impl FnOnce(&mut Tie)) {
        let Some(tie) = self.leaders.get_mut(&value) else { return };
        self.position_count -= tie.count_positions();
        update(tie);
        self.position_count += tie.count_positions();
    }

    /// Applies the limit of its group, once `candidate` has replaced its bank's `previous` score.
    fn limit_group(&mut self, candidate: &Candidate, previous: Option<MetricValue>) {
        let Some((name, limit)) = &candidate.group_limit else { return };
        let group = self.groups.entry(name.clone()).or_default();
        let old_surplus = group.find_surplus(*limit);
        let displaced =
            group.improve_score((candidate.job.bank_id, candidate.value), previous, *limit);
        let new_surplus = group.find_surplus(*limit);
        if let Some((value, count)) = old_surplus {
            self.update_tie(value, |tie| {
                tie.surplus_count = tie.surplus_count.saturating_sub(count)
            });
        }
        if let Some((value, count)) = new_surplus {
            self.update_tie(value, |tie| tie.surplus_count += count);
        }
        displaced.into_iter().for_each(|(bank_id, value)| self.remove_leader(bank_id, value));
    }

    /// Returns the number of ties, from the best on, whose proofs are confirmed ahead of the record.
    /// After the deadline no further bank is expected.
    fn count_selected_ties(&self, is_closed: bool) -> usize {
        let position_count = if is_closed { usize::MAX } else { self.stable_position_count };
        let mut position = 0;
        let is_selected = |tie: &&Tie| {
            position += tie.count_positions();
            position - tie.count_positions() < position_count
        };
        self.leaders.values().rev().take_while(is_selected).count()
    }
}

#[derive(Default)]
pub(super) struct Confirmations {
    /// The two open rounds and the last final ones.
    rounds: BTreeMap<Round, RoundState>,
    /// The number of banks that the last record scored. Without one, every member is expected.
    expected_bank_count: Option<usize>,
    final_round: Round,
}

impl Confirmations {
    /// Makes `candidate` a leader as soon as its proof is known to be valid.
    pub fn add_candidate(&mut self, candidate: Candidate) {
        let Some(state) = self.find_undecided_round(candidate.job.round) else { return };
        if state.valid_ids.remove(&candidate.job.id) {
            self.add_leader(candidate);
        } else {
            state.unverified_candidates.insert(candidate.job.id, candidate);
        }
    }

    /// Notes that the first verifier has accepted the proof of the transaction `id`.
    pub fn record_valid_proof(&mut self, round: Round, id: TransactionId) {
        let Some(state) = self.find_undecided_round(round) else { return };
        match state.unverified_candidates.remove(&id) {
            Some(candidate) => self.add_leader(candidate),
            None => _ = state.valid_ids.insert(id),
        }
    }

    /// Returns the state of `round`, unless its rewards are known or a later round is final.
    fn find_undecided_round(&mut self, round: Round) -> Option<&mut RoundState> {
        let state = (round >= self.final_round).then(|| self.rounds.entry(round).or_default())?;
        (!state.has_rewards).then_some(state)
    }

    /// Queues the proof of `candidate` for as long as its score would earn a reward.
    fn add_leader(&mut self, candidate: Candidate) {
        let state = self.rounds.entry(candidate.job.round).or_default();
        let bank_id = candidate.job.bank_id;
        let previous = state.best_values.get(&bank_id).copied();
        if let Some(value) = previous {
            if value >= candidate.value {
                return;
            }
            state.remove_leader(bank_id, value);
        }
        state.best_values.insert(bank_id, candidate.value);
        state.leaders.entry(candidate.value).or_default();
        state.update_tie(candidate.value, |tie| {
            tie.banks.insert(bank_id);
            tie.queued_jobs.push(candidate.job);
        });
        state.limit_group(&candidate, previous);
        let bank_count = state.best_values.len();
        let expected_count = self.expected_bank_count.unwrap_or(candidate.member_count);
        state.stable_position_count =
            (candidate.rewarded_position_count * bank_count * (100 + POSITION_MARGIN_PERCENT))
                .div_ceil(100 * expected_count.max(bank_count));
        while let Some(last_tie) = state.leaders.first_entry()
            && state.position_count - last_tie.get().count_positions()
                >= candidate.rewarded_position_count
        {
            state.position_count -= last_tie.remove().count_positions();
        }
    }

    /// Abandons the rounds that lag too far behind `final_round`, and repeats the others' failed jobs.
    pub fn handle_final_round(&mut self, final_round: Round) {
        self.final_round = final_round;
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
        let state = self.rounds.entry(round).or_insert(RoundState {
            started_jobs,
            has_rewards: true,
            ..Default::default()
        });
        for entry in &record.entries {
            let Outcome::Scored { bank: bank_id, reward: 1.., .. } = entry.outcome else {
                continue;
            };
            let id = entry.header.compute_id();
            let Some(job) = ConfirmationJob::from_header(id, &entry.header, bank_id) else {
                continue;
            };
            if state.started_jobs.get(&id) != Some(&JobState::Confirmed) {
                state.unconfirmed_rewards.insert(id, ConfirmationJob { is_rewarded: true, ..job });
            }
        }
        state.queue_rewards();
        state.unconfirmed_rewards.is_empty()
    }

    pub fn count_queued_rewards(&self) -> usize {
        self.rounds.values().map(|state| state.queued_rewards.len()).sum()
    }

    /// Returns those of the first round that has any. The deadline of `closed_round` has passed.
    pub fn find_leaders(&self, closed_round: Round) -> Option<QueuedLeaders> {
        self.rounds.iter().find_map(|(&round, state)| {
            let tie_count = state.count_selected_ties(round <= closed_round);
            let queues = state.leaders.values().rev().take(tie_count).map(|tie| &tie.queued_jobs);
            let count = queues.clone().map(Vec::len).sum();
            let costs = queues.flat_map(|jobs| jobs.iter().rev()).map(|job| job.cost);
            (count > 0).then(|| QueuedLeaders {
                round,
                count,
                is_batch_full: BatchSize::from_costs(costs).is_full(),
            })
        })
    }

    /// Returns a batch of at most `max_count` rewards of one round.
    pub fn start_rewards(&mut self, max_count: usize) -> Vec<ConfirmationJob> {
        let state = self.rounds.values_mut().find(|state| !state.queued_rewards.is_empty());
        state.map_or_else(Vec::new, |RoundState { queued_rewards, started_jobs, .. }| {
            start_jobs([queued_rewards], max_count, started_jobs)
        })
    }

    /// Returns a batch of at most `max_count` of the leaders that [`Self::find_leaders`] counts: the
    /// best ones, which are the least likely to be displaced.
    pub fn start_leaders(&mut self, max_count: usize, closed_round: Round) -> Vec<ConfirmationJob> {
        let Some(QueuedLeaders { round, count, .. }) = self.find_leaders(closed_round) else {
            return Vec::new();
        };
        let RoundState { leaders, started_jobs, .. } = self.rounds.entry(round).or_default();
        let queues = leaders.values_mut().rev().map(|tie| &mut tie.queued_jobs);
        start_jobs(queues, max_count.min(count), started_jobs)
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
}

/// Moves a batch of at most `max_count` jobs from the ends of `queues` to `started_jobs`, and returns it.
fn start_jobs<'a>(
    queues: impl IntoIterator<Item = &'a mut Vec<ConfirmationJob>>,
    max_count: usize,
    started_jobs: &mut HashMap<TransactionId, JobState>,
) -> Vec<ConfirmationJob> {
    let (mut batch, mut size) = (Vec::new(), BatchSize::default());
    for queue in queues {
        while let Some(job) = queue.pop_if(|job| batch.len() < max_count && size.try_add(job.cost))
        {
            started_jobs.insert(job.id, JobState::Running);
            batch.push(job);
        }
    }
    batch
}

#[cfg(test)]
pub(super) mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use zkpot_ledger::LedgerState;
    use zkpot_ledger::testing::TestConsortium;

    use super::*;

    /// The tests start one job at a time, before the deadline.
    impl Confirmations {
        fn start_leader(&mut self) -> Option<ConfirmationJob> {
            self.start_leaders(1, 0).pop()
        }

        fn start_reward(&mut self) -> Option<ConfirmationJob> {
            self.start_rewards(1).pop()
        }

        fn add_valid_submission(&mut self, header: &Header, configuration: &Configuration) {
            if let Some(candidate) =
                Candidate::from_header(header.compute_id(), header, configuration)
            {
                self.add_candidate(candidate);
            }
            self.record_valid_proof(header.round, header.compute_id());
        }
    }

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
        headers.clone().for_each(|header| confirmations.add_valid_submission(header, &genesis));
        (confirmations, LedgerState::from_genesis(genesis).build_record(headers).unwrap().0)
    }

    #[test]
    fn queues_the_rewarded_positions_and_their_ties_from_the_best_on() {
        let (mut confirmations, _) = add_candidates(8, &[10, 20, 50, 0, 30, 30, 40, 15]);
        let jobs = std::iter::from_fn(|| confirmations.start_leader());
        assert_eq!(jobs.map(|job| job.bank_id).collect::<Vec<_>>(), [2, 6, 5, 4]);
    }

    #[test]
    fn queues_exactly_the_banks_that_a_group_limit_leaves_a_position() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut consortium = TestConsortium::new(1, 1, 12);
        for index in 0..9 {
            consortium.settings.banks[index].group = Some(format!("group-{}", index / 6));
        }
        for limit in (1..=3).cycle().take(90) {
            consortium.settings.reward_rule.max_group_positions = Some(limit);
            let (genesis, mut confirmations) =
                (consortium.build_genesis(), Confirmations::default());
            let transactions = Vec::from_iter((0..20).map(|_| {
                let (bank, true_positives) = (rng.random_range(0..12), rng.random_range(1..6));
                consortium.sign_submission(bank, 1, true_positives, Default::default())
            }));
            let headers = transactions.iter().map(|transaction| transaction.get_header());
            headers.clone().for_each(|header| confirmations.add_valid_submission(header, &genesis));
            let (record, _) =
                LedgerState::from_genesis(genesis.clone()).build_record(headers).unwrap();
            let awards = genesis.list_awards(&record).into_iter();
            let expected = awards.filter(|(_, award)| award.reward > 0).map(|(bank_id, _)| bank_id);
            let jobs = std::iter::from_fn(|| confirmations.start_leaders(1, 1).pop());
            assert_eq!(HashSet::<_>::from_iter(jobs.map(|job| job.bank_id)), expected.collect());
        }
    }

    #[test]
    fn skips_the_leaders_that_later_submissions_are_likely_to_displace() {
        let (mut confirmations, _) = add_candidates(100, &Vec::from_iter(1..=20));
        assert_eq!(std::iter::from_fn(|| confirmations.start_leader()).count(), 3);
        assert_eq!(
            confirmations.start_leaders(usize::MAX, 1).len(),
            7,
            "the rest after the deadline"
        );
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
            confirmations.add_valid_submission(transaction.get_header(), &genesis);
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
    fn queues_only_the_best_submission_of_a_bank() {
        let consortium = TestConsortium::new(1, 1, 1);
        let (genesis, mut confirmations) = (consortium.build_genesis(), Confirmations::default());
        let transactions =
            [41, 48, 45].map(|count| consortium.sign_submission(0, 1, count, Default::default()));
        let headers = transactions.each_ref().map(|transaction| transaction.get_header());
        headers.iter().for_each(|header| confirmations.add_valid_submission(header, &genesis));
        let ids = confirmations.start_leaders(usize::MAX, 1).into_iter().map(|job| job.id);
        assert_eq!(Vec::from_iter(ids), [headers[1].compute_id()]);
    }

    #[test]
    fn a_score_displaces_a_leader_only_once_its_proof_is_stored_and_valid() {
        let (mut confirmations, _) = add_candidates(6, &[20, 21, 22]);
        let consortium = TestConsortium::new(1, 1, 6);
        let candidates = [3, 4, 5].map(|bank| {
            let transaction = consortium.sign_submission(bank, 1, 50, Default::default());
            let header = transaction.get_header();
            Candidate::from_header(header.compute_id(), header, &consortium.build_genesis())
                .unwrap()
        });
        confirmations.record_valid_proof(1, candidates[0].job.id);
        candidates.into_iter().for_each(|candidate| confirmations.add_candidate(candidate));
        let jobs = confirmations.start_leaders(usize::MAX, 1);
        assert_eq!(Vec::from_iter(jobs.iter().map(|job| job.bank_id)), [3, 2, 1]);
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
