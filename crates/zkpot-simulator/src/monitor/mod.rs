//! An observer of everything that correct validators sign, store, report and answer.
//!
//! It assumes the worst of the Byzantine validators: a receipt or a decision exists as soon as
//! their signatures could complete one, whether or not anyone has assembled it.

mod clocks;
mod records;
mod signatures;
mod transactions;

use std::collections::BTreeMap;
use std::sync::Arc;

use zkpot_consensus::{IdSet, JournalEntry, Write};
use zkpot_ledger::claims::View;
use zkpot_ledger::{
    Configuration, Digest, FinalRecord, LedgerState, Round, RoundContext, Threshold, TransactionId,
    ValidatorIndex,
};

use crate::consortium::{START_TIME_MS, find_validator};
use crate::crypto::PlainScheme;
use crate::{Coverage, HostIndex, HostSet, Violation};
use clocks::ClockLog;
pub(crate) use clocks::MAX_TRANSIENT_JUMP_MS;
use signatures::SignatureLog;
use transactions::TransactionLog;

/// The monitor's knowledge of one round whose committee is determined.
pub(crate) struct RoundLog {
    pub context: Arc<RoundContext>,
    /// The host of each [`ValidatorIndex`].
    pub hosts: Vec<HostIndex>,
    pub members: HostSet,
    /// When a correct host first stored the record.
    pub finalized_at_ms: Option<u64>,
    /// Empty until the previous round is final.
    proposer_order: Vec<ValidatorIndex>,
    record: Option<Arc<FinalRecord>>,
    /// The state after `record`.
    state: Option<LedgerState>,
    signatures: SignatureLog,
}

impl RoundLog {
    fn new(context: Arc<RoundContext>) -> Self {
        let validators = context.get_configuration().validators.iter();
        let hosts: Vec<_> = validators.filter_map(|v| find_validator(&v.public_key)).collect();
        let (proposer_order, record, state, signatures) = Default::default();
        let members = HostSet::of(hosts.iter().copied());
        Self {
            context,
            hosts,
            members,
            finalized_at_ms: None,
            proposer_order,
            record,
            state,
            signatures,
        }
    }

    /// Returns whether `hosts` include a quorum of the committee.
    pub fn is_quorum(&self, hosts: HostSet) -> bool {
        self.has_reached(Threshold::Quorum, hosts)
    }

    pub fn has_reached(&self, threshold: Threshold, hosts: HostSet) -> bool {
        (hosts & self.members).len() >= self.get_required_count(threshold)
    }

    /// Does not ask the committee, so that a wrong threshold in the ledger's code is detected.
    pub fn get_required_count(&self, threshold: Threshold) -> usize {
        let fault_limit = (self.hosts.len() - 1) / 3;
        match threshold {
            Threshold::OneCorrect => fault_limit + 1,
            Threshold::Quorum => self.hosts.len() - fault_limit,
        }
    }

    pub fn get_settlement_interval_ms(&self) -> u64 {
        self.context.get_configuration().get_settlement_interval_ms()
    }

    /// Returns how long after the deadline the round waits at least for a submitter (rule S7).
    pub fn get_submitter_timeout_ms(&self) -> u64 {
        let timeout_ms = self.context.get_configuration().get_submitter_timeout_ms();
        timeout_ms.unwrap_or(self.get_settlement_interval_ms())
    }

    /// Returns the proposer of `view`, once the previous round is final.
    pub fn get_proposer(&self, view: View) -> Option<HostIndex> {
        let position = (view as usize).checked_rem(self.proposer_order.len())?;
        Some(self.hosts[usize::from(self.proposer_order[position])])
    }

    /// Returns the deadline, on the simulation's clock.
    pub fn get_deadline_ms(&self) -> u64 {
        self.context.get_deadline_ms() - START_TIME_MS
    }

    pub fn is_recorded(&self, id: TransactionId) -> bool {
        self.record.as_ref().is_some_and(|record| record.record.find_entry_index(id).is_some())
    }

    pub fn find_index(&self, host: HostIndex) -> Option<ValidatorIndex> {
        (0..).zip(&self.hosts).find(|(_, other)| **other == host).map(|(index, _)| index)
    }
}

/// The monitor's knowledge of one correct validator.
#[derive(Clone, Copy, Default)]
pub(crate) struct HostLog {
    /// The last record on its present disk.
    pub stored_round: Round,
    /// The last round that it has shown to readers since it last lost its disk.
    pub reported_round: Round,
    /// The last round that it has ever shown to readers.
    highest_reported_round: Round,
    /// The last record that it has ever stored.
    highest_stored_round: Round,
    /// The last round in which it has ever signed or stored anything.
    highest_active_round: Round,
    /// It counts among the f faulty validators in the rounds up to this one.
    pub lost_round: Round,
}

pub(crate) struct Monitor {
    pub coverage: Coverage,
    /// The true time of the step that it observes.
    pub now_ms: u64,
    byzantine: HostSet,
    clocks: ClockLog,
    /// The state after the last record that any correct validator has stored.
    ledger: LedgerState,
    /// Indexed by round minus 1.
    rounds: Vec<RoundLog>,
    hosts: Vec<HostLog>,
    highest_reported_round: Round,
    transactions: TransactionLog,
    id_sets: BTreeMap<Digest, IdSet>,
    /// `Closed` promises nothing about a disk, so it can precede its round's entry in `rounds`.
    closed_hosts: BTreeMap<Round, HostSet>,
    /// Those that signed `Closed` more than `max_clock_skew` before the deadline.
    early_closed_hosts: BTreeMap<Round, HostSet>,
}

impl Monitor {
    pub fn new(
        genesis: Arc<Configuration>,
        host_count: usize,
        byzantine: HostSet,
        max_clock_skew_ms: u64,
    ) -> Self {
        let mut monitor = Self {
            coverage: Coverage::default(),
            byzantine,
            now_ms: 0,
            clocks: ClockLog::new(host_count, max_clock_skew_ms),
            ledger: LedgerState::from_genesis(genesis),
            rounds: Vec::new(),
            hosts: vec![HostLog::default(); host_count],
            highest_reported_round: 0,
            transactions: TransactionLog::default(),
            id_sets: BTreeMap::new(),
            closed_hosts: BTreeMap::new(),
            early_closed_hosts: BTreeMap::new(),
        };
        monitor.open_rounds();
        monitor
    }

    pub fn get_ledger(&self) -> &LedgerState {
        &self.ledger
    }

    pub fn get_round(&self, round: Round) -> Option<&RoundLog> {
        self.rounds.get(usize::try_from(round.checked_sub(1)?).ok()?)
    }

    /// Returns the later of the two open rounds.
    pub fn get_newest_round(&self) -> &RoundLog {
        self.rounds.last().expect("two rounds are always open")
    }

    pub fn has_version_3_rules(&self, round: Round) -> bool {
        self.get_round(round)
            .is_some_and(|log| log.context.get_configuration().has_version_3_rules())
    }

    pub fn get_host(&self, host: HostIndex) -> HostLog {
        self.hosts[host]
    }

    pub fn get_highest_reported_round(&self) -> Round {
        self.highest_reported_round
    }

    /// Returns the correct validators that have signed `Closed` in `round`.
    pub fn list_closed_hosts(&self, round: Round) -> HostSet {
        self.closed_hosts.get(&round).copied().unwrap_or_default()
    }

    pub fn get_id_set(&self, content_hash: &Digest) -> Option<&IdSet> {
        self.id_sets.get(content_hash)
    }

    /// Notes that the disk of `host` was replaced by one that ends at `stored_round`.
    pub fn observe_disk_loss(&mut self, host: HostIndex, stored_round: Round) {
        let log = &mut self.hosts[host];
        *log = HostLog {
            stored_round,
            reported_round: 0,
            lost_round: log.highest_active_round,
            ..*log
        };
    }

    /// Checks a write of a correct validator at the moment when it becomes durable.
    pub fn observe_write(&mut self, host: HostIndex, write: &Write) -> Result<(), Violation> {
        match write {
            Write::Journal(_, JournalEntry::IdSet(ids)) => {
                self.id_sets.insert(ids.compute_hash(), ids.clone());
                Ok(())
            }
            Write::Journal(round, entry) => self.observe_journal_entry(host, *round, entry),
            Write::Transaction(_, id, transaction) => {
                self.observe_transaction(host, *id, transaction)
            }
            Write::Record { record, state, .. } => self.observe_record(host, record, state),
            Write::State(state) => self.observe_adopted_state(host, state),
            Write::EarlierRecord { record, .. } => self.observe_earlier_record(host, record),
            Write::ReportingState(_) | Write::SkippedRound(_) => Ok(()),
        }
    }

    fn get_round_mut(&mut self, round: Round) -> &mut RoundLog {
        &mut self.rounds[round as usize - 1]
    }

    /// Adds the logs of the two rounds after the ledger's.
    fn open_rounds(&mut self) {
        while let Some(context) =
            self.ledger.get_round_context(self.rounds.len() as Round + 1, &PlainScheme)
            && context.get_round() <= self.ledger.get_round() + 2
        {
            self.rounds.push(RoundLog::new(context));
        }
        let proposer_order = self.ledger.get_proposer_order().to_vec();
        self.get_round_mut(self.ledger.get_round() + 1).proposer_order = proposer_order;
    }
}
