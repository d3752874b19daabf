//! What a replica asks its host to store, and what it needs back.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_ledger::claims::Manifest;
use zkpot_ledger::{
    Configuration, Digest, FinalRecord, LedgerState, PublicKey, RecordHash, Round, Signed,
    Transaction, TransactionId, Validator,
};

use crate::backfill::{MissingIds, list_missing_ids};
use crate::{Admission, BallotCertificate, IdSet, Message, SignedBallot};

/// A reply stops growing at this many bytes, so that one read holds a bounded amount of memory.
const TARGET_REPLY_LENGTH: usize = 1 << 20;
/// The most records that one read visits.
const MAX_RECORDS_PER_READ: usize = 128;

/// One change to the durable state.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum Write {
    /// Append an entry to the journal of an open round.
    Journal(Round, JournalEntry),
    /// Store a verified transaction, with its signature and proof, replacing any with the same id.
    Transaction(Round, TransactionId, Transaction),
    /// Append the next record, replace the ledger state and delete the round's journal.
    Record {
        /// The record.
        record: Arc<FinalRecord>,
        /// The state after it.
        state: LedgerState,
        /// Stored transactions of the round that are not in the record, to be deleted.
        discarded_transactions: Vec<TransactionId>,
    },
    /// Replace the reporting state.
    ReportingState(ReportingState),
}

/// A fact about an open round. The host stores it without interpreting it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum JournalEntry {
    /// An admitted transaction.
    Admission(Admission),
    /// The content of a later `Manifest` or `Candidate` entry.
    IdSet(IdSet),
    /// This validator's manifest.
    Manifest(Signed<Manifest>),
    /// A record that this validator voted for or saw notarized, and the hash of its id set.
    Candidate(RecordHash, Digest),
    /// This validator's ballot.
    Ballot(SignedBallot),
    /// A certificate of the agreement.
    BallotCertificate(BallotCertificate),
    /// An admitted transaction, of any round, whose proof this validator found invalid (rule P2).
    /// It is written again whenever a record deletes the journal that holds it.
    InvalidAdmission(Round, TransactionId),
    /// The host's two verifiers disagree on this transaction of this round (rule P4).
    DisputedProof(Round, TransactionId),
}

/// How far the work that follows finalization has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportingState {
    /// The highest round that readers may have seen.
    pub reported_round: Round,
    /// Every transaction up to this round is verified and stored.
    pub backfilled_round: Round,
    /// Former validators that are still peers, each with the last round in which it was a member.
    pub retired_validators: Vec<(Round, Validator)>,
}

/// All that a replica reads at start. Its size does not grow with the ledger.
#[derive(Clone, Debug)]
pub struct DurableState {
    /// The state of the last [`Write::Record`].
    pub ledger: LedgerState,
    /// The last [`Write::ReportingState`].
    pub reporting_state: ReportingState,
    /// The journals of the rounds after the ledger's, each in the order of writing. After damage,
    /// entries may be missing, and their rounds need not be the next two.
    pub journal: Vec<(Round, JournalEntry)>,
    /// The keys of the stored transactions of those rounds.
    pub stored_transactions: Vec<(Round, TransactionId)>,
    /// The highest round that was ever reported. It exceeds the ledger's after damage to a record.
    pub max_reported_round: Round,
    /// What the host knows about the age of this state.
    pub origin: DataOrigin,
}

/// Where the content of a disk comes from (rules R8 and R9).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataOrigin {
    /// Nothing shows that the disk lacks a write. A snapshot of the whole disk also looks like this.
    Original,
    /// The disk is a copy or a replacement, and no recovery has ended on it.
    Restored,
    /// The operator has confirmed that no round after `max_reported_round` was reported.
    Confirmed,
}

impl DurableState {
    /// Returns the state of an empty disk.
    pub fn from_genesis(genesis: Arc<Configuration>) -> Self {
        Self {
            ledger: LedgerState::from_genesis(genesis),
            reporting_state: ReportingState::default(),
            journal: Vec::new(),
            stored_transactions: Vec::new(),
            max_reported_round: 0,
            origin: DataOrigin::Original,
        }
    }
}

/// The stored records and transactions, including every completed write.
///
/// A value that cannot be read counts as absent; reporting the damage is the host's job.
pub trait History {
    /// Returns the record of `round`.
    fn read_record(&self, round: Round) -> Option<Arc<FinalRecord>>;

    /// Returns a stored transaction of an open or final round.
    fn read_transaction(&self, round: Round, id: TransactionId) -> Option<Transaction>;

    /// Returns whether the transaction is stored.
    fn has_transaction(&self, round: Round, id: TransactionId) -> bool {
        self.read_transaction(round, id).is_some()
    }
}

/// A read of the [`History`], which may block and so runs outside the replica.
#[derive(Clone, Debug)]
pub struct Read(pub(crate) Query);

#[derive(Clone, Debug)]
pub(crate) enum Query {
    Records { peer: PublicKey, first_round: Round },
    Transactions { peer: PublicKey, round: Round, ids: Vec<TransactionId> },
    MissingTransactions { first_round: Round, last_round: Round },
}

/// The result of a [`Read`].
#[derive(Clone, Debug)]
pub struct ReadResult(pub(crate) QueryResult);

#[derive(Clone, Debug)]
pub(crate) enum QueryResult {
    Reply(PublicKey, Box<Message>),
    /// No transaction is missing in the scanned rounds before `round`, and `ids` are missing in it.
    /// `None` if the first record could not be read.
    MissingTransactions(Option<(Round, MissingIds)>),
}

impl Read {
    /// Performs the read.
    pub fn execute(self, history: &impl History) -> ReadResult {
        ReadResult(match self.0 {
            Query::Records { peer, first_round } => {
                let records = (first_round..=Round::MAX).map_while(|r| history.read_record(r));
                let records = records.take(MAX_RECORDS_PER_READ).map(Arc::unwrap_or_clone);
                QueryResult::Reply(peer, Box::new(Message::Records(collect_reply(records))))
            }
            Query::Transactions { peer, round, ids } => {
                let transactions =
                    ids.into_iter().filter_map(|id| history.read_transaction(round, id));
                let reply = Message::Transactions(round, collect_reply(transactions));
                QueryResult::Reply(peer, Box::new(reply))
            }
            Query::MissingTransactions { first_round, last_round } => {
                QueryResult::MissingTransactions(find_missing_transactions(
                    history,
                    first_round,
                    last_round,
                ))
            }
        })
    }
}

fn find_missing_transactions(
    history: &impl History,
    first_round: Round,
    last_round: Round,
) -> Option<(Round, MissingIds)> {
    let mut result = None;
    for round in (first_round..=last_round).take(MAX_RECORDS_PER_READ) {
        let Some(final_record) = history.read_record(round) else { break };
        let ids = list_missing_ids(&final_record.record, |id| history.has_transaction(round, id));
        if !ids.is_empty() {
            return Some((round, ids));
        }
        result = Some((round, ids));
    }
    result
}

/// Collects `items` until their encoding reaches [`TARGET_REPLY_LENGTH`].
pub(crate) fn collect_reply<T: BorshSerialize>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut reply = Vec::new();
    let mut length = 0usize;
    for item in items {
        length = length.saturating_add(borsh::object_length(&item).unwrap_or(usize::MAX));
        reply.push(item);
        if length >= TARGET_REPLY_LENGTH {
            break;
        }
    }
    reply
}

/// Storage in memory, for simulations and as the reference for what each [`Write`] means.
#[derive(Clone, Debug)]
pub struct MemoryStorage {
    ledger: LedgerState,
    reporting_state: ReportingState,
    journal: Vec<(Round, JournalEntry)>,
    records: BTreeMap<Round, Arc<FinalRecord>>,
    transactions: BTreeMap<(Round, TransactionId), Transaction>,
}

impl MemoryStorage {
    /// Creates an empty disk.
    pub fn new(genesis: Arc<Configuration>) -> Self {
        let DurableState { ledger, reporting_state, journal, .. } =
            DurableState::from_genesis(genesis);
        Self {
            ledger,
            reporting_state,
            journal,
            records: BTreeMap::new(),
            transactions: BTreeMap::new(),
        }
    }

    /// Applies one write.
    pub fn apply_write(&mut self, write: Write) {
        match write {
            Write::Journal(round, entry) => self.journal.push((round, entry)),
            Write::Transaction(round, id, transaction) => {
                self.transactions.insert((round, id), transaction);
            }
            Write::Record { record, state, discarded_transactions } => {
                let final_round = state.get_round();
                self.journal.retain(|(round, _)| *round != final_round);
                for id in discarded_transactions {
                    self.transactions.remove(&(final_round, id));
                }
                self.records.insert(final_round, record);
                self.ledger = state;
            }
            Write::ReportingState(reporting_state) => self.reporting_state = reporting_state,
        }
    }

    /// Returns what a replica starts from.
    pub fn load_state(&self) -> DurableState {
        let first_open_key = (self.ledger.get_round() + 1, TransactionId([0; 32]));
        DurableState {
            ledger: self.ledger.clone(),
            reporting_state: self.reporting_state.clone(),
            journal: self.journal.clone(),
            stored_transactions: self
                .transactions
                .range(first_open_key..)
                .map(|(key, _)| *key)
                .collect(),
            max_reported_round: self.reporting_state.reported_round,
            origin: DataOrigin::Original,
        }
    }
}

impl History for MemoryStorage {
    fn read_record(&self, round: Round) -> Option<Arc<FinalRecord>> {
        self.records.get(&round).cloned()
    }

    fn read_transaction(&self, round: Round, id: TransactionId) -> Option<Transaction> {
        self.transactions.get(&(round, id)).cloned()
    }
}
