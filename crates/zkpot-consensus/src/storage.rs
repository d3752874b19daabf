//! What a replica asks its host to store, and what it needs back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_ledger::claims::Manifest;
use zkpot_ledger::{
    BankId, BatchAdmission, Configuration, Digest, FinalHeader, FinalRecord, LedgerState, Outcome,
    PublicKey, Record, RecordHash, Round, Settings, Signed, Transaction, TransactionId, Validator,
};

use crate::{Admission, BallotCertificate, HistoryCoverage, IdSet, SignedBallot};

/// A reply stops growing at this many bytes, so that one read holds a bounded amount of memory.
const TARGET_REPLY_LENGTH: usize = 1 << 20;
/// The most records that one read visits.
pub(crate) const MAX_RECORDS_PER_READ: usize = 128;

/// One change to the durable state.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum Write {
    /// Append an entry to the journal of an active round.
    Journal(Round, JournalEntry),
    /// Store a transaction with its signature and proof, replacing any with the same id. Its proof may
    /// not be verified yet, so a later run verifies it again unless its round is backfilled.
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
    /// Replace the ledger state with a later one, and delete the journals up to its round. The
    /// transactions of the skipped rounds stay. The state's own record follows in the same batch.
    State(LedgerState),
    /// Store the last record that a [`Write::State`] has skipped, and delete the transactions of its
    /// round that it does not list.
    EarlierRecord {
        /// The record.
        record: Arc<FinalRecord>,
        /// The configuration that it schedules.
        scheduled: Option<Arc<Configuration>>,
    },
    /// Replace [`HistoryCoverage::skipped_round`].
    SkippedRound(Round),
}

/// A fact about an active round. The host stores it without interpreting it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum JournalEntry {
    /// A transaction that a single batch's certificate has admitted.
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
    /// The transactions that any other certificate has admitted. It needs rules version 4.
    BatchAdmission(BatchAdmission),
    /// What a relay has cost (rule A11). It needs rules version 4.
    RelayCharges(RelayCharges),
}

/// The banks that pay for a relay, each with the bytes that it uses of its quota.
pub(crate) type RelayCharges = Vec<(PublicKey, u32)>;

impl From<BatchAdmission> for JournalEntry {
    fn from(admission: BatchAdmission) -> Self {
        admission.to_single().map_or(Self::BatchAdmission(admission), Self::Admission)
    }
}

/// How far the work that follows finalization has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportingState {
    /// The highest round that readers may have seen.
    pub reported_round: Round,
    /// Every transaction up to this round is verified and stored, unless it was skipped as pruned.
    pub backfilled_round: Round,
    /// Former validators that are still peers, each with the last round in which it was a member.
    /// It also has the former entry of a member that has changed its peer address.
    pub retired_validators: Vec<(Round, Validator)>,
}

/// All that a replica reads at start. Its size does not grow with the ledger.
#[derive(Clone, Debug)]
pub struct DurableState {
    /// The state of the last [`Write::Record`] or [`Write::State`].
    pub ledger: LedgerState,
    /// The rounds up to the ledger's that the disk lacks.
    pub coverage: HistoryCoverage,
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
    /// Like `Restored`, for a replacement whose first use is known.
    Empty {
        /// The time since the first start on it.
        age: Duration,
    },
    /// The operator has confirmed that no round after `max_reported_round` was reported.
    Confirmed,
}

impl DurableState {
    /// Returns the state of an empty disk.
    pub fn from_genesis(genesis: Arc<Configuration>) -> Self {
        Self {
            ledger: LedgerState::from_genesis(genesis),
            coverage: HistoryCoverage::default(),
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
pub trait HistoryReader {
    /// Returns the record of `round`.
    fn read_record(&self, round: Round) -> Option<Arc<FinalRecord>>;

    /// Returns the header of `round`.
    fn read_header(&self, round: Round) -> Option<FinalHeader>;

    /// Returns the first round of the genesis and of each configuration that a stored record
    /// schedules, in ascending order.
    fn list_activation_rounds(&self) -> Vec<Round>;

    /// Returns the configuration that starts in one of those rounds, with only the members that its hash
    /// covers.
    fn read_settings(&self, activation_round: Round) -> Option<Settings>;

    /// Returns a stored transaction of an open or final round.
    fn read_transaction(&self, round: Round, id: TransactionId) -> Option<Transaction>;

    /// Like [`Self::read_transaction`], but it tells a transient failure from a missing transaction.
    fn try_read_transaction(
        &self,
        round: Round,
        id: TransactionId,
    ) -> Result<Option<Transaction>, TransientReadError> {
        Ok(self.read_transaction(round, id))
    }
}

/// A read has failed, although the value may be stored and intact.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the value cannot be read at present")]
pub struct TransientReadError;

/// Returns the configuration of the final `round`. After an adopted state, the disk may lack it.
pub(crate) fn read_round_settings(history: &dyn HistoryReader, round: Round) -> Option<Settings> {
    let expected = history.read_header(round)?.header.configuration_hash;
    let activation_round = history.list_activation_rounds().into_iter().rfind(|r| *r <= round)?;
    let settings = history.read_settings(activation_round)?;
    (expected == settings.compute_hash()).then_some(settings)
}

/// Transactions to verify, each submission with the bank id that its proof is bound to.
pub(crate) type MissingIds = BTreeMap<TransactionId, Option<BankId>>;

/// Returns the ids of the entries of `record`.
pub(crate) fn compute_ids(record: &Record) -> IdSet {
    record.entries.iter().map(|entry| entry.header.compute_id()).collect()
}

/// Returns the transactions of the valid `record`, whose entries have `ids` and are in their order.
pub(crate) fn list_transactions(
    record: &Record,
    ids: &IdSet,
) -> impl Iterator<Item = (TransactionId, Option<BankId>)> {
    let bank_ids = record.entries.iter().map(|entry| match entry.outcome {
        Outcome::Scored { bank, .. } => Some(bank),
        Outcome::Frozen { bank } => entry.header.get_submission().map(|_| bank),
        _ => None,
    });
    ids.as_slice().iter().copied().zip(bank_ids)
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
