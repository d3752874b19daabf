//! Batches: transactions of one round that share their requests, votes and acks.
//!
//! A lone sender's [`Attempt`] is a *single* batch. It has one member, and keeps the digests and the
//! encodings of rules version 3. So validators and submitters work on these types alone, and `single`
//! converts them at the edge.

mod acks;
mod member_set;
mod relay;
mod requests;
mod response;
mod single;
mod votes;

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_model::{MAX_PROOF_LENGTH, decode_bounded};

pub use self::acks::{BatchAck, BatchReceipt};
pub use self::member_set::{MAX_MEMBER_COUNT, MemberSet};
pub use self::relay::{
    MAX_RELAY_PROOF_COST, Piece, PieceVerifier, RELAY_BASE_COST, RELAY_QUOTA, RELAY_TIMEOUT,
    RelayPlan, RelayedProofs, get_required_piece_count,
};
pub use self::requests::{
    BatchAdmissionRequest, BatchMember, BatchRequest, BatchVoteRequest, MAX_BATCH_LENGTH,
    SignedBatchIntent,
};
pub use self::response::{BatchResponse, MemberRefusal};
pub use self::votes::{BatchAdmission, BatchCertificate, BatchVote};
use crate::claims::Vote;
use crate::rules::{decode_value, reject_encoding};
use crate::{
    Attempt, AttemptId, CertificateError, Committee, Digest, Domain, Nonce, Notice, PublicKey,
    TransactionId, compute_hash, merkle,
};

/// Why a batch or a request for one is malformed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum BatchError {
    #[error("the batch has {actual} members, expected 1 to {max}")]
    WrongMemberCount { max: usize, actual: usize },
    #[error("transaction {0} is in the batch twice")]
    RepeatedMember(TransactionId),
    #[error("member indices must be present, strictly ascending and below {member_count}")]
    InvalidMemberIndices { member_count: usize },
    #[error("the header of member {index} has id {actual}, but the batch names {expected}")]
    WrongHeader { index: usize, expected: TransactionId, actual: TransactionId },
    #[error(
        "a relay plan needs a member, and one proof length of 1 to {MAX_PROOF_LENGTH} bytes for \
         each, with a sum of at most {MAX_BATCH_LENGTH}"
    )]
    InvalidProofLengths,
    #[error(
        "the relay plan must name this batch and only its members, and the batch must not be single"
    )]
    ForeignRelayPlan,
}

/// What votes and acks are about: a list of transactions in one submitter's attempt. A clone is cheap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "BatchContent", into = "BatchContent")]
pub struct Batch {
    id: AttemptId,
    content: Arc<BatchContent>,
}

/// The transactions of a batch, and the hash of its attempt.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct BatchContent {
    /// Whether it is a lone sender's attempt, whose signatures have the digests of rules version 3.
    is_single: bool,
    /// The hash of the submitter's key and nonce.
    attempt_id: AttemptId,
    /// The members, which are distinct.
    #[borsh(deserialize_with = "decode_bounded::<MAX_MEMBER_COUNT, _>")]
    member_ids: Vec<TransactionId>,
}

impl Batch {
    /// Returns the id that votes, acks, requests, notices and intents name.
    pub fn get_id(&self) -> AttemptId {
        self.id
    }

    /// Returns whether it is a lone sender's [`Attempt`].
    pub fn is_single(&self) -> bool {
        self.content.is_single
    }

    /// Returns the id of each member, by index. There is at least one.
    pub fn get_member_ids(&self) -> &[TransactionId] {
        &self.content.member_ids
    }

    /// Returns the set of all members.
    pub fn get_members(&self) -> MemberSet {
        MemberSet(u64::MAX >> (MAX_MEMBER_COUNT - self.get_member_ids().len()))
    }

    /// Returns the index of the member `id`.
    pub fn find_member(&self, id: &TransactionId) -> Option<usize> {
        self.get_member_ids().iter().position(|member_id| member_id == id)
    }

    /// Returns the pair of the member at `index` and this batch.
    pub fn get_claim(&self, index: usize) -> Vote {
        Vote { transaction_id: self.get_member_ids()[index], attempt_id: self.id }
    }

    /// Returns the hash that ranks the validators for the members' proofs (rule A5).
    pub fn get_rank_seed(&self) -> Digest {
        Digest(if self.is_single() { self.get_member_ids()[0].0 } else { self.id.0 })
    }

    /// Checks that the rules of `committee` admit this batch.
    fn check_rules(&self, committee: &Committee) -> Result<(), CertificateError> {
        if self.is_single() { Ok(()) } else { committee.check_batches_admitted() }
    }

    /// Checks that `members` is a non-empty set of this batch's members.
    fn check_members(&self, members: MemberSet) -> Result<(), CertificateError> {
        let is_valid = !members.is_empty() && self.get_members().contains_all(members);
        is_valid.then_some(()).ok_or(CertificateError::InvalidMemberSet)
    }
}

impl Committee {
    /// Checks that the round's rules admit batches, and the encodings of their requests.
    pub fn check_batches_admitted(&self) -> Result<(), CertificateError> {
        let configuration = self.get_configuration();
        let error = CertificateError::BatchNotAdmitted(configuration.rules_version);
        configuration.has_version_4_rules().then_some(()).ok_or(error)
    }
}

impl TryFrom<BatchContent> for Batch {
    type Error = BatchError;

    fn try_from(content: BatchContent) -> Result<Self, BatchError> {
        let BatchContent { is_single, attempt_id, ref member_ids } = content;
        let (max, actual) = (if is_single { 1 } else { MAX_MEMBER_COUNT }, member_ids.len());
        if !(1..=max).contains(&actual) {
            return Err(BatchError::WrongMemberCount { max, actual });
        }
        let mut ids = member_ids.iter().enumerate();
        if let Some((_, id)) = ids.find(|(index, id)| member_ids[..*index].contains(id)) {
            return Err(BatchError::RepeatedMember(*id));
        }
        let id = match is_single {
            true => attempt_id,
            false => {
                let root = merkle::compute_root(list_leaves(member_ids));
                compute_batch_id(attempt_id, actual as u8, root)
            }
        };
        Ok(Self { id, content: Arc::new(content) })
    }
}

impl From<Batch> for BatchContent {
    fn from(batch: Batch) -> Self {
        Arc::unwrap_or_clone(batch.content)
    }
}

impl From<Vote> for Batch {
    fn from(Vote { transaction_id, attempt_id }: Vote) -> Self {
        let content =
            BatchContent { is_single: true, attempt_id, member_ids: vec![transaction_id] };
        Self { id: attempt_id, content: Arc::new(content) }
    }
}

impl BorshSerialize for Batch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.content, writer)
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let content: BatchContent = decode_value(reader)?;
        Self::try_from(content).or_else(|error| reject_encoding(error.to_string()))
    }
}

fn list_leaves(member_ids: &[TransactionId]) -> Vec<Digest> {
    member_ids.iter().map(|id| Digest(id.0)).collect()
}

fn compute_batch_id(attempt_id: AttemptId, member_count: u8, root: Digest) -> AttemptId {
    compute_hash(Domain::Batch, &(attempt_id, member_count, root))
}

/// A [`Batch`] with the key and the nonce from which its id follows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchAttempt {
    submitter: PublicKey,
    nonce: Nonce,
    batch: Batch,
}

impl BatchAttempt {
    /// Returns the attempt of `submitter` for 1 to [`MAX_MEMBER_COUNT`] distinct transactions.
    pub fn new(
        submitter: PublicKey,
        nonce: Nonce,
        member_ids: Vec<TransactionId>,
    ) -> Result<Self, BatchError> {
        let attempt_id = compute_hash(Domain::BatchAttempt, &(submitter, nonce));
        let batch = BatchContent { is_single: false, attempt_id, member_ids }.try_into()?;
        Ok(Self { submitter, nonce, batch })
    }

    /// Returns the key that signs the requests and intents.
    pub fn get_submitter(&self) -> PublicKey {
        self.submitter
    }

    /// Returns the batch.
    pub fn get_batch(&self) -> &Batch {
        &self.batch
    }

    /// Returns the notice that may precede the request to `validator`.
    pub fn compute_notice(&self, validator: PublicKey) -> Notice {
        match self.get_single() {
            Some(attempt) => attempt.compute_notice(validator),
            None => compute_hash(Domain::BatchNotice, &(self.batch.id, validator)),
        }
    }

    /// Returns the lone sender's attempt, if the batch is single.
    pub fn get_single(&self) -> Option<Attempt> {
        let (transaction_id, sender) = (self.batch.get_member_ids()[0], self.submitter);
        self.batch.is_single().then_some(Attempt { transaction_id, sender, nonce: self.nonce })
    }
}

impl From<Attempt> for BatchAttempt {
    fn from(attempt: Attempt) -> Self {
        let batch = attempt.compute_claim().into();
        Self { submitter: attempt.sender, nonce: attempt.nonce, batch }
    }
}

impl BorshSerialize for BatchAttempt {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { submitter, nonce, batch } = self;
        let fields = (batch.is_single(), submitter, nonce, batch.get_member_ids());
        BorshSerialize::serialize(&fields, writer)
    }
}

impl BorshDeserialize for BatchAttempt {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (is_single, sender, nonce) = decode_value(reader)?;
        let member_ids: Vec<_> = decode_bounded::<MAX_MEMBER_COUNT, _>(reader)?;
        let attempt = match (is_single, &member_ids[..]) {
            (true, &[transaction_id]) => Ok(Attempt { transaction_id, sender, nonce }.into()),
            (true, ids) => Err(BatchError::WrongMemberCount { max: 1, actual: ids.len() }),
            (false, _) => Self::new(sender, nonce, member_ids),
        };
        attempt.or_else(|error| reject_encoding(error.to_string()))
    }
}
