//! What a submitter sends to a validator about a batch.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use zkpot_model::decode_bounded;

use super::{
    Batch, BatchAdmission, BatchAttempt, BatchError, BatchVote, MAX_MEMBER_COUNT, MemberSet,
    RelayedProofs,
};
use crate::attempt::compute_intent_digest;
use crate::{
    Digest, Domain, Intent, MAX_VALIDATOR_COUNT, PublicKey, RelayId, Round, Signature,
    SignedDigest, SignedHeader, Signer, Transaction, TransactionId, ValidatorSet, compute_hash,
};

/// The most bytes of all members of one request, by [`BatchMember::measure_length`]. Any one transaction
/// fits.
pub const MAX_BATCH_LENGTH: usize = Transaction::MAX_ENCODED_LENGTH + MEMBER_OVERHEAD;
/// The bytes of a member's index, its authorization and the tags of its two options.
const MEMBER_OVERHEAD: usize = 3 + size_of::<Signature>();

/// A submitter's request to one validator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BatchRequest {
    /// Asks for the validator's vote.
    Vote(BatchVoteRequest),
    /// Delivers admissions, and asks for the validator's ack.
    Admission(BatchAdmissionRequest),
    /// Renews or withdraws the votes for some members.
    Intent(SignedBatchIntent),
}

impl BatchRequest {
    /// Returns the members' round.
    pub fn get_round(&self) -> Round {
        match self {
            Self::Vote(request) => request.round,
            Self::Admission(request) => request.round,
            Self::Intent(signed) => signed.round,
        }
    }

    /// Returns the batch.
    pub fn get_batch(&self) -> &Batch {
        match self {
            Self::Vote(request) => request.attempt.get_batch(),
            Self::Admission(request) => &request.batch,
            Self::Intent(signed) => signed.attempt.get_batch(),
        }
    }
}

/// One transaction in a [`BatchVoteRequest`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchMember {
    /// Its index in the batch.
    pub index: u8,
    /// Its header, with the sender's signature.
    pub signed_header: SignedHeader,
    /// The result of [`Self::sign_authorization`]. A sender that is the submitter needs none.
    pub authorization: Option<Signature>,
    /// Its proof, which is empty unless it is a submission. It may be omitted for a validator that has
    /// voted for the transaction, and if it is relayed. A validator that needs it answers `missing_proof`.
    pub proof: Option<Bytes>,
}

impl BatchMember {
    /// Returns the member at `index`, with its proof.
    pub fn new(index: usize, transaction: Transaction, authorization: Option<Signature>) -> Self {
        let Transaction { signed_header, proof } = transaction;
        let index = index.try_into().expect("index is below MAX_MEMBER_COUNT");
        Self { index, signed_header, authorization, proof: Some(proof) }
    }

    /// Returns the most bytes that `transaction` takes as a member.
    pub fn measure_length(transaction: &Transaction) -> usize {
        borsh::object_length(transaction).expect("a transaction has an encoding") + MEMBER_OVERHEAD
    }

    /// Lets the holder of the key `submitter` collect votes for the transaction `id` of `sender`.
    pub fn sign_authorization(
        sender: &dyn Signer,
        id: TransactionId,
        submitter: PublicKey,
    ) -> Signature {
        sender.sign_digest(&compute_authorization_digest(id, submitter))
    }

    /// Returns the sender's signatures on the transaction `id` and on its authorization of `submitter`, or
    /// `None` if that is needed and absent.
    pub fn extract_signatures(
        &self,
        id: TransactionId,
        submitter: PublicKey,
    ) -> Option<impl Iterator<Item = SignedDigest> + use<>> {
        let (key, signature) = (self.signed_header.header.sender, self.signed_header.signature);
        let authorization = match key == submitter {
            true => None,
            false => {
                let digest = compute_authorization_digest(id, submitter);
                Some(SignedDigest { digest, key, signature: self.authorization? })
            }
        };
        Some(
            [SignedDigest { digest: Digest(id.0), key, signature }]
                .into_iter()
                .chain(authorization),
        )
    }
}

fn compute_authorization_digest(id: TransactionId, submitter: PublicKey) -> Digest {
    compute_hash(Domain::Authorization, &(id, submitter))
}

/// Delivers members of a batch to one validator, and asks for its vote.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchVoteRequest {
    /// The members' round.
    pub round: Round,
    /// The batch and its submitter.
    pub attempt: BatchAttempt,
    /// The only validator that accepts the request, so that no other can collect votes with it.
    pub validator: PublicKey,
    /// The submitter's signature on the batch's id, `validator` and the id of the plan in `relay`, if any.
    /// It serves every repetition with the same plan.
    pub signature: Signature,
    /// Empty, or votes on the batch in strictly ascending order of signer (rule A2).
    #[borsh(deserialize_with = "decode_bounded::<MAX_VALIDATOR_COUNT, _>")]
    pub witnesses: Vec<BatchVote>,
    /// At least one member, in strictly ascending order of index. The responses cover only these.
    #[borsh(deserialize_with = "decode_bounded::<MAX_MEMBER_COUNT, _>")]
    pub members: Arc<[BatchMember]>,
    /// The validator's piece of the proofs that are relayed.
    pub relay: Option<Box<RelayedProofs>>,
}

impl BatchVoteRequest {
    /// Returns a request without witnesses. `submitter` holds the key of `attempt`.
    pub fn sign(
        submitter: &dyn Signer,
        round: Round,
        attempt: BatchAttempt,
        validator: PublicKey,
        members: impl Into<Arc<[BatchMember]>>,
    ) -> Self {
        Self::sign_relayed(submitter, round, attempt, validator, members, None)
    }

    /// Like [`Self::sign`], with the `relay` that replaces some proofs.
    pub fn sign_relayed(
        submitter: &dyn Signer,
        round: Round,
        attempt: BatchAttempt,
        validator: PublicKey,
        members: impl Into<Arc<[BatchMember]>>,
        relay: Option<RelayedProofs>,
    ) -> Self {
        let relay_id = relay.as_ref().map(|relay| relay.plan.get_id());
        let signature =
            submitter.sign_digest(&compute_request_digest(&attempt, validator, relay_id));
        Self {
            round,
            attempt,
            validator,
            signature,
            witnesses: Vec::new(),
            members: members.into(),
            relay: relay.map(Box::new),
        }
    }

    /// Returns the submitter's signature with what it must cover.
    pub fn extract_signature(&self) -> SignedDigest {
        let relay_id = self.relay.as_ref().map(|relay| relay.plan.get_id());
        let digest = compute_request_digest(&self.attempt, self.validator, relay_id);
        SignedDigest { digest, key: self.attempt.submitter, signature: self.signature }
    }

    /// Returns the members that the request has, unless their indices are malformed.
    pub fn check_indices(&self) -> Result<MemberSet, BatchError> {
        let member_count = self.attempt.batch.get_member_ids().len();
        let indices = self.members.iter().map(|member| usize::from(member.index));
        let is_valid = indices.clone().is_sorted_by(|left, right| left < right)
            && indices.clone().next_back().is_some_and(|index| index < member_count);
        is_valid.then(|| indices.collect()).ok_or(BatchError::InvalidMemberIndices { member_count })
    }

    /// Checks that the plan in `relay`, if any, fits the batch.
    pub fn check_relay(&self) -> Result<(), BatchError> {
        let Some(RelayedProofs { plan, .. }) = self.relay.as_deref() else { return Ok(()) };
        let batch = &self.attempt.batch;
        if batch.is_single()
            || plan.batch_id != batch.id
            || !batch.get_members().contains_all(plan.members)
        {
            return Err(BatchError::ForeignRelayPlan);
        }
        plan.check_lengths()
    }
}

fn compute_request_digest(
    attempt: &BatchAttempt,
    validator: PublicKey,
    relay_id: Option<RelayId>,
) -> Digest {
    match (attempt.get_single(), relay_id) {
        (_, Some(id)) => compute_hash(Domain::RelayRequest, &(attempt.batch.id, validator, id)),
        (Some(attempt), None) => attempt.compute_addressed_hash(validator),
        (None, None) => compute_hash(Domain::BatchRequest, &(attempt.batch.id, validator)),
    }
}

/// Delivers admissions, and asks for an ack of all members of `batch` that the validator then holds an
/// admission of.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchAdmissionRequest {
    /// The members' round.
    pub round: Round,
    /// The batch that the ack names.
    pub batch: Batch,
    /// The admissions of some of its members, each at most once. A certificate may be another batch's.
    #[borsh(deserialize_with = "decode_bounded::<MAX_MEMBER_COUNT, _>")]
    pub admissions: Arc<[BatchAdmission]>,
}

/// An [`Intent`] for some members of a batch, with the submitter's signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedBatchIntent {
    /// The members' round.
    pub round: Round,
    /// The batch and its submitter.
    pub attempt: BatchAttempt,
    /// The members that the intent is about.
    pub members: MemberSet,
    /// The only validator that accepts the intent, so that no other can replay it.
    pub validator: PublicKey,
    /// What the submitter does about those members.
    pub intent: Intent,
    /// The submitter's signature on the batch's id and the three fields above.
    pub signature: Signature,
    /// With a renewal, the validators that have answered for all of those members. `None` stands for all
    /// validators. It is not signed, because only `validator` sees the intent.
    pub answered: Option<ValidatorSet>,
}

impl SignedBatchIntent {
    /// Signs `intent`, without `answered`. `submitter` holds the key of `attempt`.
    pub fn sign(
        submitter: &dyn Signer,
        round: Round,
        attempt: BatchAttempt,
        members: MemberSet,
        validator: PublicKey,
        intent: Intent,
    ) -> Self {
        let signature = Signature([0; 64]);
        let signed = Self { round, attempt, members, validator, intent, signature, answered: None };
        Self { signature: submitter.sign_digest(&signed.extract_signature().digest), ..signed }
    }

    /// Returns the signature with what it must cover.
    pub fn extract_signature(&self) -> SignedDigest {
        let Self { ref attempt, members, validator, intent, signature, .. } = *self;
        let digest = match attempt.get_single() {
            Some(attempt) => compute_intent_digest(attempt, validator, intent),
            None => {
                compute_hash(Domain::BatchIntent, &(attempt.batch.id, members, validator, intent))
            }
        };
        SignedDigest { digest, key: attempt.submitter, signature }
    }
}
