//! The state transition: each record is a pure function of the previous state and a set of headers.

mod commitment;
mod edits;
mod scheduled;

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_model::decode_bounded;

use self::edits::MembershipState;
use self::scheduled::ScheduledSettings;
use crate::record::compute_entries_root;
use crate::registrations::{Registrations, apply_registrations};
use crate::rules::{MarkedList, decode_marked_list, decode_value, reject_encoding};
use crate::scoring::{Headers, Ranking};
use crate::withdrawal::apply_withdrawals;
use crate::{
    Balances, BankId, BenchmarkDigest, Body, BodyKind, Committee, Configuration, Digest, Entry,
    Header, HeaderCommitments, HeaderError, HoldoutQueue, MAX_VALIDATOR_COUNT, MetricValue,
    Outcome, RankedBanks, Record, RecordHash, RecordHeader, Registration, Round, RoundBenchmark,
    RoundContext, SignatureScheme, TransactionId, TrustedConfiguration, UnsupportedRules,
    UpcomingBenchmarks, ValidatorIndex, Withdrawal,
};

/// The most cut-off rounds, or feature schemas, in a decoded state. Each has a table of registrations,
/// which takes ten times the memory of its encoding if it is empty.
const MAX_TABLE_COUNT: usize = 1 << 16;

/// Why a record cannot follow a state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RecordError {
    #[error("the round cannot have admitted one of the transactions: {0}")]
    InadmissibleHeader(#[from] HeaderError),
    #[error("the record of round {round} differs from the one that its transactions determine")]
    Mismatch { round: Round },
    #[error(transparent)]
    UnsupportedRules(#[from] UnsupportedRules),
}

/// All that later rounds depend on. Its size does not grow with the number of rounds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LedgerState {
    round: Round,
    record_hash: RecordHash,
    /// The configuration of round `round + 1`.
    configuration: Arc<Configuration>,
    /// The configuration of round `round + 2`, if it or its members differ.
    scheduled_configuration: Option<Arc<Configuration>>,
    proposer_order: Vec<ValidatorIndex>,
    balances: Arc<Balances>,
    registrations: Arc<Registrations>,
    /// The registrations as of each past cut-off round whose benchmark is still to be used.
    cutoff_registrations: BTreeMap<Round, Arc<Registrations>>,
    extension: StateExtension,
    /// The latest withdrawn holdouts, oldest first. It stays empty before rules version 4.
    withdrawn_digests: Vec<BenchmarkDigest>,
    membership: MembershipState,
}

/// The state that rules version 2 adds. It stays empty under version 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct StateExtension {
    /// The record hash of each round in `cutoff_registrations` that had rules version 2.
    #[borsh(deserialize_with = "decode_bounded::<MAX_TABLE_COUNT, _>")]
    cutoff_record_hashes: BTreeMap<Round, RecordHash>,
    holdouts: HoldoutQueue,
    /// `holdouts` one round earlier, which decides the releases that the next round admits.
    previous_holdouts: HoldoutQueue,
    /// The registrations for feature schemas that have been scheduled, by schema digest.
    #[borsh(deserialize_with = "decode_bounded::<MAX_TABLE_COUNT, _>")]
    advance_registrations: BTreeMap<Digest, Arc<Registrations>>,
}

impl LedgerState {
    /// Returns the state before round 1.
    pub fn from_genesis(genesis: Arc<Configuration>) -> Self {
        Self {
            round: 0,
            record_hash: RecordHash(genesis.get_hash().0),
            proposer_order: order_proposers(&genesis, 0, &BTreeMap::new()),
            balances: Arc::new(Balances(genesis.get_opening_balances().to_vec())),
            configuration: genesis,
            scheduled_configuration: None,
            registrations: Arc::default(),
            cutoff_registrations: BTreeMap::new(),
            extension: StateExtension::default(),
            withdrawn_digests: Vec::new(),
            membership: MembershipState::default(),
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

    /// Returns each commitment of a bank that a later holdout can admit: its current and advance
    /// registrations, and those at the cut-offs of holdouts that are still to be used.
    pub fn list_admissible_commitments(&self, bank_id: BankId) -> BTreeSet<crate::Commitment> {
        let advance = self.extension.advance_registrations.values();
        let tables = self.cutoff_registrations.values().chain(advance).chain([&self.registrations]);
        tables.filter_map(|table| Some(table.get(&bank_id)?.1.commitment)).collect()
    }

    /// Returns the rolling holdouts that later rounds may use.
    pub fn get_holdout_queue(&self) -> &HoldoutQueue {
        &self.extension.holdouts
    }

    /// Returns the configuration of the next round.
    pub fn get_configuration(&self) -> &Arc<Configuration> {
        &self.configuration
    }

    /// Returns the configuration that the last applied record schedules, if there is one. Edits of only
    /// the members make none.
    pub fn get_scheduled_configuration(&self) -> Option<&Arc<Configuration>> {
        let hash = self.configuration.get_hash();
        self.scheduled_configuration.as_ref().filter(|scheduled| scheduled.get_hash() != hash)
    }

    /// Returns the configuration of the round after the next.
    pub fn get_newest_configuration(&self) -> &Arc<Configuration> {
        self.scheduled_configuration.as_ref().unwrap_or(&self.configuration)
    }

    /// Returns the benchmark of `round` if it is one of the next two rounds and has one.
    pub fn get_benchmark(&self, round: Round) -> Option<RoundBenchmark> {
        let scheduled =
            self.get_holdout_queue().select_benchmark(self.find_configuration(round)?, round)?;
        let cutoff_round = scheduled.get_cutoff_round();
        let hash = cutoff_round.and_then(|round| self.extension.cutoff_record_hashes.get(&round));
        Some(RoundBenchmark { scheduled, cutoff_record_hash: hash.copied() })
    }

    /// Returns the rules of `round` if it is one of the next two rounds.
    pub fn get_round_context(
        &self,
        round: Round,
        scheme: &'static dyn SignatureScheme,
    ) -> Option<Arc<RoundContext>> {
        let committee = Committee::new(round, Arc::clone(self.find_configuration(round)?), scheme);
        let benchmark = self.get_benchmark(round);
        let cutoff_round = benchmark.and_then(|benchmark| benchmark.scheduled.get_cutoff_round());
        let registrations = cutoff_round.and_then(|round| self.cutoff_registrations.get(&round));
        let registrations = registrations.cloned().unwrap_or_default();
        let StateExtension { holdouts, previous_holdouts, .. } = &self.extension;
        let holdouts = if round == self.round + 1 { previous_holdouts } else { holdouts };
        Some(Arc::new(RoundContext::new(committee, benchmark, registrations, holdouts.clone())))
    }

    fn find_configuration(&self, round: Round) -> Option<&Arc<Configuration>> {
        match round.checked_sub(self.round)? {
            1 => Some(self.get_configuration()),
            2 => Some(self.get_newest_configuration()),
            _ => None,
        }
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
        configuration.check_rules_supported()?;
        let headers: Headers = headers.into_iter().map(|h| (h.compute_id(), h)).collect();
        if let Some(header) = headers.values().find(|header| header.round != round) {
            return Err(HeaderError::WrongRound { expected: round, actual: header.round }.into());
        }

        let mut next = self.clone();
        next.round = round;
        next.configuration = Arc::clone(self.get_newest_configuration());
        let (edit_outcomes, membership) =
            next.apply_edits(configuration, &headers).map_err(HeaderError::from)?;
        let find_frozen_id = |header: &Header| {
            let states = [&self.membership, &next.membership];
            let is_frozen = |id: &BankId| states.iter().any(|state| state.frozen_ids.contains(id));
            let is_banks = header.body.get_kind() != BodyKind::Governance;
            configuration.find_bank_id(&header.sender).filter(|id| is_banks && is_frozen(id))
        };
        let frozen_senders: BTreeMap<_, _> = headers
            .iter()
            .filter_map(|(id, header)| Some((*id, find_frozen_id(header)?)))
            .collect();
        let mut counted_headers = Cow::Borrowed(&headers);
        for id in frozen_senders.keys() {
            counted_headers.to_mut().remove(id);
        }
        next.apply_registrations(configuration, &counted_headers)?;
        next.extension.previous_holdouts = self.get_holdout_queue().clone();
        let (queue, withdrawn_digests) =
            (&mut next.extension.holdouts, &mut next.withdrawn_digests);
        // A withdrawal takes precedence over an announcement or a release of the same round.
        let (mut curated_ids, withdrawals): (Vec<_>, _) =
            apply_withdrawals(queue, withdrawn_digests, configuration, &headers)
                .into_iter()
                .unzip();
        curated_ids.extend(queue.apply_headers(configuration, round, &headers, withdrawn_digests));
        next.retain_cutoffs();
        let ranking = Ranking::new(configuration, &counted_headers)?;
        next.pay_rewards(configuration, &ranking);
        let values = ranking.0.iter().map(|(bank_id, best)| (*bank_id, best.value));
        next.proposer_order = order_proposers(&next.configuration, round, &values.collect());

        let mut entries = Vec::with_capacity(headers.len());
        for (id, header) in headers {
            let outcome = match header.body {
                _ if frozen_senders.contains_key(&id) => {
                    Outcome::Frozen { bank: frozen_senders[&id] }
                }
                Body::Submission(_) => {
                    ranking.get_outcome(configuration.get_sender_id(header)?, id)
                }
                Body::Announcement(_) | Body::Release(_) | Body::Withdrawal(_) => {
                    Outcome::Curated { is_effective: curated_ids.contains(&id) }
                }
                Body::Registration(_) | Body::AdvanceRegistration(_) => {
                    let bank = configuration.get_sender_id(header)?;
                    Outcome::Registered { bank, is_current: next.is_current_registration(bank, id) }
                }
                Body::Change(_)
                | Body::MemberEdits(_)
                | Body::Proposal(_)
                | Body::Approvals(_)
                | Body::Retraction { .. }
                | Body::Recovery(_) => edit_outcomes[&id],
            };
            entries.push(Entry { header: header.clone(), outcome });
        }

        let reward_pool = configuration.reward_rule.reward_pool;
        let balances_hash = next.balances.compute_hash();
        let commitments = configuration.has_version_3_rules().then(|| HeaderCommitments {
            state_hash: next.compute_hash_with_balances(balances_hash),
            ranked_banks_hash: RankedBanks::from_entries(&entries, configuration.banks.len())
                .compute_hash(),
        });
        let header = RecordHeader {
            chain_id: configuration.chain_id,
            round,
            previous_hash: self.record_hash,
            configuration_hash: configuration.get_hash(),
            scheduled_configuration_hash: next.get_scheduled_configuration().map(|c| c.get_hash()),
            benchmark: self.get_benchmark(round).map(|benchmark| benchmark.scheduled),
            metric: configuration.reward_rule.metric,
            entry_count: entries.len().try_into().expect("a record fits in memory"),
            entries_root: compute_entries_root(&entries),
            reward_pool,
            unallocated: reward_pool - ranking.sum_rewards(),
            balances_hash,
            proposer_order: next.proposer_order.clone(),
            upcoming: configuration
                .has_version_2_rules()
                .then(|| next.describe_upcoming_benchmarks(withdrawals)),
            commitments,
            membership,
        };
        next.record_hash = header.compute_hash();
        if configuration.has_version_2_rules() && next.cutoff_registrations.contains_key(&round) {
            next.extension.cutoff_record_hashes.insert(round, next.record_hash);
        }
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

    fn apply_registrations(
        &mut self,
        configuration: &Configuration,
        headers: &Headers,
    ) -> Result<(), HeaderError> {
        let advance = &mut self.extension.advance_registrations;
        if let Some(adopted) = advance.remove(&configuration.get_schema_digest(self.round)) {
            Arc::make_mut(&mut self.registrations).merge_table(&adopted);
        }
        let next_schema = configuration.get_next_schema(self.round).map(|next| next.schema_digest);
        let is_advance = |body: &Body| matches!(body, Body::AdvanceRegistration(_));
        if let Some(registrations) = next_schema.map(|digest| advance.entry(digest).or_default()) {
            apply_registrations(registrations, configuration, headers, |body| {
                body.get_registration().filter(|_| is_advance(body))
            })?;
        }
        apply_registrations(&mut self.registrations, configuration, headers, |body| {
            body.get_registration().filter(|_| !is_advance(body))
        })
    }

    fn is_current_registration(&self, bank_id: BankId, id: TransactionId) -> bool {
        let mut tables = self.extension.advance_registrations.values().chain([&self.registrations]);
        tables.any(|table| table.get(&bank_id).is_some_and(|(current_id, _)| *current_id == id))
    }

    /// Keeps the cut-off rounds up to `self.round` whose benchmarks are still to be used.
    fn retain_cutoffs(&mut self) {
        let remaining = self.get_newest_configuration().get_benchmarks_from(self.round + 1);
        let current = self.configuration.get_benchmark(self.round + 1);
        let scheduled =
            remaining.iter().chain(&current).filter_map(|entry| entry.get_cutoff_round());
        let rolling = self.get_holdout_queue().0.iter().map(|holdout| holdout.cutoff_round);
        let cutoff_rounds: BTreeSet<_> = scheduled.chain(rolling).collect();
        self.cutoff_registrations.insert(self.round, Arc::clone(&self.registrations));
        self.cutoff_registrations.retain(|round, _| cutoff_rounds.contains(round));
        self.extension.cutoff_record_hashes.retain(|round, _| cutoff_rounds.contains(round));
    }

    fn describe_upcoming_benchmarks(
        &self,
        withdrawals: Vec<Withdrawal>,
    ) -> Box<UpcomingBenchmarks> {
        Box::new(UpcomingBenchmarks {
            next_round: self.get_benchmark(self.round + 1),
            round_after_next: self.get_benchmark(self.round + 2),
            holdouts: self.get_holdout_queue().clone(),
            withdrawals,
        })
    }

    fn pay_rewards(&mut self, configuration: &Configuration, ranking: &Ranking) {
        let Balances(balances) = Arc::make_mut(&mut self.balances);
        balances.resize(configuration.banks.len(), 0);
        for (&bank_id, best) in &ranking.0 {
            balances[bank_id as usize] += u128::from(best.award.reward);
        }
    }
}

/// The fields of version 2 follow those of version 1 once the next round has rules version 2.
impl BorshSerialize for LedgerState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let position = (self.round, self.record_hash, &self.configuration, &self.membership);
        let withdrawn_digests = MarkedList(&self.withdrawn_digests);
        let scheduled = self.scheduled_configuration.as_ref();
        let rules = (
            scheduled.map(|scheduled| ScheduledSettings::new(scheduled, &self.configuration)),
            &self.proposer_order,
        );
        let banks = (&self.balances, &self.registrations, &self.cutoff_registrations);
        borsh::to_writer(&mut *writer, &(position, withdrawn_digests, rules, banks))?;
        if self.configuration.has_version_2_rules() {
            borsh::to_writer(writer, &self.extension)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for LedgerState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (round, record_hash, TrustedConfiguration(configuration)) = decode_value(reader)?;
        let (membership, next_byte) = MembershipState::decode_marked(reader)?;
        let (withdrawn_digests, scheduled): (_, Option<ScheduledSettings>) =
            decode_marked_list(&mut io::Read::chain(&[next_byte][..], &mut *reader))?;
        let scheduled_configuration =
            (scheduled.map(|scheduled| scheduled.build_configuration(&configuration)).transpose())
                .or_else(|error| reject_encoding(error.to_string()))?;
        let mut state = Self {
            round,
            record_hash,
            configuration,
            withdrawn_digests,
            membership,
            scheduled_configuration,
            proposer_order: decode_bounded::<MAX_VALIDATOR_COUNT, _>(reader)?,
            balances: decode_value(reader)?,
            registrations: decode_value(reader)?,
            cutoff_registrations: decode_bounded::<MAX_TABLE_COUNT, _>(reader)?,
            extension: StateExtension::default(),
        };
        if state.configuration.has_version_2_rules() {
            state.extension = decode_value(reader)?;
        }
        Ok(state)
    }
}

/// Orders the validators of `configuration` by the best metric value among their banks. Ties rotate
/// with `round`, and validators without a score come last.
fn order_proposers(
    configuration: &Configuration,
    round: Round,
    bank_values: &BTreeMap<BankId, MetricValue>,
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
