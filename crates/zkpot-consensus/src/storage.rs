//! What a replica asks its host to store, and what it needs back.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use zkpot_ledger::claims::Manifest;
use zkpot_ledger::{
    Configuration, Digest, FinalRecord, LedgerState, PublicKey, RecordHash, Round, Signed,
    TransactionId, Validator,
};

use crate::verification::ProofTask;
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
    /// Store a verified proof, replacing any with the same round and id.
    Proof(Round, TransactionId, Bytes),
    /// Append the next record, replace the ledger state and delete the round's journal.
    Record {
        /// The record.
        record: Arc<FinalRecord>,
        /// The state after it.
        state: LedgerState,
        /// Stored proofs of the round that are not in the record, to be deleted.
        discarded_proofs: Vec<TransactionId>,
    },
    /// Replace the checkpoint.
    Checkpoint(Checkpoint),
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
}

/// How far the work that follows finalization has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// The highest round that readers may have seen.
    pub reported_round: Round,
    /// Every proof up to this round is verified and stored.
    pub backfilled_round: Round,
    /// Former validators that are still peers, each with the last round in which it was a member.
    pub retired_validators: Vec<(Round, Validator)>,
}

/// All that a replica reads at start. Its size does not grow with the ledger.
#[derive(Clone, Debug)]
pub struct DurableState {
    /// The state of the last [`Write::Record`].
    pub ledger: LedgerState,
    /// The last [`Write::Checkpoint`].
    pub checkpoint: Checkpoint,
    /// The journals of the rounds after the ledger's, each in the order of writing.
    pub journal: Vec<(Round, JournalEntry)>,
    /// The keys of the stored proofs of those rounds.
    pub stored_proofs: Vec<(Round, TransactionId)>,
}

impl DurableState {
    /// Returns the state of an empty disk.
    pub fn from_genesis(genesis: Arc<Configuration>) -> Self {
        Self {
            ledger: LedgerState::from_genesis(genesis),
            checkpoint: Checkpoint::default(),
            journal: Vec::new(),
            stored_proofs: Vec::new(),
        }
    }
}

/// The stored records and proofs, including every completed write.
///
/// A value that cannot be read counts as absent; reporting the damage is the host's job.
pub trait History {
    /// Returns the record of `round`.
    fn read_record(&self, round: Round) -> Option<Arc<FinalRecord>>;

    /// Returns a stored proof of an open or final round.
    fn read_proof(&self, round: Round, id: TransactionId) -> Option<Bytes>;

    /// Returns whether the proof is stored.
    fn has_proof(&self, round: Round, id: TransactionId) -> bool {
        self.read_proof(round, id).is_some()
    }
}

/// A read of the [`History`], which may block and so runs outside the replica.
#[derive(Clone, Debug)]
pub struct Read(pub(crate) Query);

#[derive(Clone, Debug)]
pub(crate) enum Query {
    Records { peer: PublicKey, first_round: Round },
    Proofs { peer: PublicKey, round: Round, ids: Vec<TransactionId> },
    MissingProofs { first_round: Round, last_round: Round },
}

/// The result of a [`Read`].
#[derive(Clone, Debug)]
pub struct ReadResult(pub(crate) QueryResult);

#[derive(Clone, Debug)]
pub(crate) enum QueryResult {
    Reply(PublicKey, Box<Message>),
    /// No proof is missing in the scanned rounds before `round`, and `tasks` are missing in it.
    /// `None` if the first record could not be read.
    MissingProofs(Option<(Round, BTreeMap<TransactionId, ProofTask>)>),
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
            Query::Proofs { peer, round, ids } => {
                let proofs =
                    ids.into_iter().filter_map(|id| Some((id, history.read_proof(round, id)?)));
                QueryResult::Reply(peer, Box::new(Message::Proofs(round, collect_reply(proofs))))
            }
            Query::MissingProofs { first_round, last_round } => {
                QueryResult::MissingProofs(find_missing_proofs(history, first_round, last_round))
            }
        })
    }
}

fn find_missing_proofs(
    history: &impl History,
    first_round: Round,
    last_round: Round,
) -> Option<(Round, BTreeMap<TransactionId, ProofTask>)> {
    let mut result = None;
    for round in (first_round..=last_round).take(MAX_RECORDS_PER_READ) {
        let Some(final_record) = history.read_record(round) else { break };
        let tasks =
            ProofTask::list_missing(&final_record.record, |id| history.has_proof(round, id));
        if !tasks.is_empty() {
            return Some((round, tasks));
        }
        result = Some((round, tasks));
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
    checkpoint: Checkpoint,
    journal: Vec<(Round, JournalEntry)>,
    records: BTreeMap<Round, Arc<FinalRecord>>,
    proofs: BTreeMap<(Round, TransactionId), Bytes>,
}

impl MemoryStorage {
    /// Creates an empty disk.
    pub fn new(genesis: Arc<Configuration>) -> Self {
        let DurableState { ledger, checkpoint, journal, .. } = DurableState::from_genesis(genesis);
        Self { ledger, checkpoint, journal, records: BTreeMap::new(), proofs: BTreeMap::new() }
    }

    /// Applies one write.
    pub fn apply_write(&mut self, write: Write) {
        match write {
            Write::Journal(round, entry) => self.journal.push((round, entry)),
            Write::Proof(round, id, proof) => {
                self.proofs.insert((round, id), proof);
            }
            Write::Record { record, state, discarded_proofs } => {
                let final_round = state.get_round();
                self.journal.retain(|(round, _)| *round != final_round);
                for id in discarded_proofs {
                    self.proofs.remove(&(final_round, id));
                }
                self.records.insert(final_round, record);
                self.ledger = state;
            }
            Write::Checkpoint(checkpoint) => self.checkpoint = checkpoint,
        }
    }

    /// Returns what a replica starts from.
    pub fn load_state(&self) -> DurableState {
        let first_open_key = (self.ledger.get_round() + 1, TransactionId([0; 32]));
        DurableState {
            ledger: self.ledger.clone(),
            checkpoint: self.checkpoint.clone(),
            journal: self.journal.clone(),
            stored_proofs: self.proofs.range(first_open_key..).map(|(key, _)| *key).collect(),
        }
    }
}

impl History for MemoryStorage {
    fn read_record(&self, round: Round) -> Option<Arc<FinalRecord>> {
        self.records.get(&round).cloned()
    }

    fn read_proof(&self, round: Round, id: TransactionId) -> Option<Bytes> {
        self.proofs.get(&(round, id)).cloned()
    }
}
