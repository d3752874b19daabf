//! The state transition: each record is a pure function of the previous state and a set of headers.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_model::ConfusionMatrix;

use crate::record::compute_entries_root;
use crate::rewards::Award;
use crate::schedule::ACTIVATION_DELAY;
use crate::{
    Balances, BankId, Body, ChangeResult, Committee, Configuration, Entry, Header, HeaderError,
    Outcome, Record, RecordHash, RecordHeader, Registration, Round, RoundContext, SignatureScheme,
    TransactionId, ValidatorIndex,
};

/// Each bank's current registration, with the id of the transaction that made it.
pub(crate) type Registrations = BTreeMap<BankId, (TransactionId, Registration)>;

type Headers<'a> = BTreeMap<TransactionId, &'a Header>;
type BestScores = BTreeMap<BankId, (TransactionId, ConfusionMatrix)>;

/// Why a record cannot follow a state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RecordError {
    #[error("the round cannot have admitted one of the transactions: {0}")]
    InadmissibleHeader(#[from] HeaderError),
    #[error("the record of round {round} differs from the one that its transactions determine")]
    Mismatch { round: Round },
}

/// All that later rounds depend on. Its size does not grow with the number of rounds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerState {
    round: Round,
    record_hash: RecordHash,
    /// The configuration of round `round + 1`.
    configuration: Arc<Configuration>,
    /// The configuration of round `round + 2`, if it differs.
    scheduled_configuration: Option<Arc<Configuration>>,
    proposer_order: Vec<ValidatorIndex>,
    balances: Arc<Balances>,
    registrations: Arc<Registrations>,
    /// The registrations as of each past cut-off round whose benchmark is still to be used.
    cutoff_registrations: BTreeMap<Round, Arc<Registrations>>,
}

impl LedgerState {
    /// Returns the state before round 1.
    pub fn from_genesis(genesis: Arc<Configuration>) -> Self {
        Self {
            round: 0,
            record_hash: RecordHash(genesis.get_hash().0),
            proposer_order: order_proposers(&genesis, 0, &BTreeMap::new()),
            configuration: genesis,
            scheduled_configuration: None,
            balances: Arc::default(),
            registrations: Arc::default(),
            cutoff_registrations: BTreeMap::new(),
        }
    }

    /// Returns the last applied round, or 0.
    pub fn get_round(&self) -> Round {
        self.round
    }

    /// Returns the hash of the last applied record.
    pub fn get_record_hash(&self) -> RecordHash {
        self.record_hash
    }

    /// Returns the next round's validators in the order in which they propose.
    pub fn get_proposer_order(&self) -> &[ValidatorIndex] {
        &self.proposer_order
    }

    /// Returns the balances.
    pub fn get_balances(&self) -> &Arc<Balances> {
        &self.balances
    }

    /// Returns a bank's current registration and the id of its transaction.
    pub fn get_registration(&self, bank_id: BankId) -> Option<(TransactionId, Registration)> {
        self.registrations.get(&bank_id).copied()
    }

    /// Returns the configuration of the next round.
    pub fn get_configuration(&self) -> &Arc<Configuration> {
        &self.configuration
    }

    /// Returns the configuration of the round after the next.
    pub fn get_newest_configuration(&self) -> &Arc<Configuration> {
        self.scheduled_configuration.as_ref().unwrap_or(&self.configuration)
    }

    /// Returns the rules of `round` if it is one of the next two rounds.
    pub fn get_round_context(
        &self,
        round: Round,
        scheme: &'static dyn SignatureScheme,
    ) -> Option<Arc<RoundContext>> {
        let configuration = match round.checked_sub(self.round)? {
            1 => self.get_configuration(),
            2 => self.get_newest_configuration(),
            _ => return None,
        };
        let registrations = configuration
            .get_benchmark(round)
            .and_then(|benchmark| self.cutoff_registrations.get(&benchmark.get_cutoff_round()?));
        let committee = Committee::new(round, Arc::clone(configuration), scheme);
        Some(Arc::new(RoundContext::new(committee, registrations.cloned().unwrap_or_default())))
    }

    /// Returns the next round's record and the state after it.
    ///
    /// The caller has checked that the round admitted `headers`. Their order and any repetition
    /// make no difference.
    pub fn build_record<'a>(
        &self,
        headers: impl IntoIterator<Item = &'a Header>,
    ) -> Result<(Record, Self), RecordError> {
        let (round, configuration) = (self.round + 1, &self.configuration);
        let headers: Headers = headers.into_iter().map(|h| (h.compute_id(), h)).collect();
        if let Some(header) = headers.values().find(|header| header.round != round) {
            return Err(HeaderError::WrongRound { expected: round, actual: header.round }.into());
        }

        let mut next = self.clone();
        next.round = round;
        next.configuration = Arc::clone(self.get_newest_configuration());
        let applied_change = self.select_change(&headers)?;
        let applied_change_id = applied_change.as_ref().map(|(id, _)| *id);
        next.scheduled_configuration = applied_change.map(|(_, child)| Arc::new(child));
        next.apply_registrations(configuration, &headers)?;
        let best_scores = select_best_scores(configuration, &headers)?;
        let awards = next.pay_rewards(configuration, &best_scores);
        let metric = configuration.reward_rule.metric;
        let values = best_scores.iter().map(|(id, (_, score))| (*id, metric.compute_value(score)));
        next.proposer_order = order_proposers(&next.configuration, round, &values.collect());

        let mut entries = Vec::with_capacity(headers.len());
        for (id, header) in headers {
            let outcome = match header.body {
                Body::Submission(_) => Outcome::Scored {
                    bank: configuration.get_sender_id(header)?,
                    rank: awards.get(&id).map(|award| award.rank),
                    reward: awards.get(&id).map_or(0, |award| award.reward),
                },
                Body::Registration(_) => {
                    let bank = configuration.get_sender_id(header)?;
                    Outcome::Registered { bank, is_current: next.registrations[&bank].0 == id }
                }
                Body::Change(_) if applied_change_id == Some(id) => {
                    Outcome::Change(ChangeResult::Applied)
                }
                Body::Change(_) => Outcome::Change(ChangeResult::Superseded),
            };
            entries.push(Entry { header: header.clone(), outcome });
        }

        let reward_pool = configuration.reward_rule.reward_pool;
        let header = RecordHeader {
            chain_id: configuration.chain_id,
            round,
            previous_hash: self.record_hash,
            configuration_hash: configuration.get_hash(),
            scheduled_configuration_hash: next
                .scheduled_configuration
                .as_ref()
                .map(|c| c.get_hash()),
            benchmark: configuration.get_benchmark(round),
            metric,
            entry_count: entries.len().try_into().expect("a record fits in memory"),
            entries_root: compute_entries_root(&entries),
            reward_pool,
            unallocated: reward_pool - awards.values().map(|award| award.reward).sum::<u64>(),
            balances_hash: next.balances.compute_hash(),
            proposer_order: next.proposer_order.clone(),
        };
        next.record_hash = header.compute_hash();
        Ok((Record { header, entries }, next))
    }

    /// Recomputes `record` from its transactions' headers, and returns the state after it.
    pub fn apply_record(&self, record: &Record) -> Result<Self, RecordError> {
        // The certified count bounds the work that forged entries can cause.
        if record.entries.len() != record.header.entry_count as usize {
            return Err(RecordError::Mismatch { round: self.round + 1 });
        }
        let (expected, next) =
            self.build_record(record.entries.iter().map(|entry| &entry.header))?;
        if *record != expected {
            return Err(RecordError::Mismatch { round: next.round });
        }
        Ok(next)
    }

    /// Returns the change that takes effect, with its result. A configuration has at most one
    /// successor: the earliest round wins, then the lowest change hash, then the lowest id.
    fn select_change(
        &self,
        headers: &Headers,
    ) -> Result<Option<(TransactionId, Configuration)>, HeaderError> {
        if self.scheduled_configuration.is_some() {
            return Ok(None);
        }
        let changes = headers.iter().filter_map(|(id, header)| match &header.body {
            Body::Change(signed_change) => Some((*id, &signed_change.change)),
            _ => None,
        });
        let Some((id, change)) = changes.min_by_key(|(id, change)| (change.compute_hash(), *id))
        else {
            return Ok(None);
        };
        Ok(Some((id, change.apply_to(&self.configuration, self.round + 1 + ACTIVATION_DELAY)?)))
    }

    fn apply_registrations(
        &mut self,
        configuration: &Configuration,
        headers: &Headers,
    ) -> Result<(), HeaderError> {
        let get_precedence = |(id, registration): &(TransactionId, Registration)| {
            (registration.sequence_number, Reverse(*id))
        };
        for (&id, header) in headers {
            if let Body::Registration(registration) = header.body {
                let current = Arc::make_mut(&mut self.registrations)
                    .entry(configuration.get_sender_id(header)?)
                    .or_insert((id, registration));
                *current = std::cmp::max_by_key(*current, (id, registration), get_precedence);
            }
        }

        self.cutoff_registrations.insert(self.round, Arc::clone(&self.registrations));
        let remaining_benchmarks =
            self.get_newest_configuration().get_benchmarks_from(self.round + 1);
        self.cutoff_registrations = remaining_benchmarks
            .iter()
            .filter_map(|entry| self.cutoff_registrations.get_key_value(&entry.get_cutoff_round()?))
            .map(|(cutoff_round, registrations)| (*cutoff_round, Arc::clone(registrations)))
            .collect();
        Ok(())
    }

    fn pay_rewards(
        &mut self,
        configuration: &Configuration,
        best_scores: &BestScores,
    ) -> BTreeMap<TransactionId, Award> {
        let scores: Vec<_> = best_scores.values().map(|(_, score)| *score).collect();
        let awards =
            configuration.reward_rule.compute_awards(&scores, configuration.get_member_count());
        let Balances(balances) = Arc::make_mut(&mut self.balances);
        balances.resize(configuration.banks.len(), 0);
        for (&bank_id, award) in best_scores.keys().zip(&awards) {
            balances[bank_id as usize] += u128::from(award.reward);
        }
        best_scores.values().map(|(id, _)| *id).zip(awards).collect()
    }
}

/// Returns each bank's best submission; among equal ones, that with the lowest id.
fn select_best_scores(
    configuration: &Configuration,
    headers: &Headers,
) -> Result<BestScores, HeaderError> {
    let metric = configuration.reward_rule.metric;
    let mut best_scores = BestScores::new();
    for (&id, header) in headers {
        if let Some(submission) = header.get_submission() {
            let candidate = (id, submission.score);
            let best = best_scores.entry(configuration.get_sender_id(header)?).or_insert(candidate);
            if metric.compute_value(&candidate.1) > metric.compute_value(&best.1) {
                *best = candidate;
            }
        }
    }
    Ok(best_scores)
}

/// Orders the validators of `configuration` by the best metric value among their banks. Ties rotate
/// with `round`, and validators without a score come last.
fn order_proposers(
    configuration: &Configuration,
    round: Round,
    bank_values: &BTreeMap<BankId, u128>,
) -> Vec<ValidatorIndex> {
    let mut best_values = BTreeMap::new();
    for (&bank_id, &value) in bank_values {
        if let Some(delegate) = &configuration.banks[bank_id as usize].delegate {
            let best_value = best_values.entry(delegate).or_insert(value);
            *best_value = value.max(*best_value);
        }
    }
    let mut validators: Vec<_> = (0..).zip(&configuration.validators).collect();
    validators.rotate_left((round % configuration.validators.len() as u64) as usize);
    validators.sort_by_key(|(_, validator)| Reverse(best_values.get(&validator.name)));
    validators.into_iter().map(|(index, _)| index).collect()
}
