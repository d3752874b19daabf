//! What members send: submissions, registrations, configuration changes and holdouts.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_files::{Access, FileFormat};
use zkpot_model::{MAX_PROOF_LENGTH, ProofContext, Statement};

use crate::{
    BankId, BenchmarkDigest, Body, ChainId, Commitment, Digest, Domain, PublicKey, RecordHash,
    Round, Signature, SignatureScheme, Signer, Submission, TransactionId, compute_hash,
};

/// The longest encoded [`Header`], in bytes. Only a configuration change comes near it.
pub const MAX_HEADER_LENGTH: usize = 128 << 10;

/// The part of a transaction that a record contains.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Header {
    /// The ledger.
    pub chain_id: ChainId,
    /// The only round that can admit it.
    pub round: Round,
    /// The key of the bank or operator.
    pub sender: PublicKey,
    /// The request.
    pub body: Body,
}

impl Header {
    /// Returns the transaction's id, which is also the digest that the sender signs.
    pub fn compute_id(&self) -> TransactionId {
        compute_hash(Domain::Header, self)
    }

    /// Returns the body if it is a submission.
    pub fn get_submission(&self) -> Option<&Submission> {
        match &self.body {
            Body::Submission(submission) => Some(submission),
            _ => None,
        }
    }

    /// Returns the statement that a submission's proof must prove, given the sender's `bank_id`.
    /// Every other public input comes from this header, which the sender signed.
    pub fn build_statement(&self, bank_id: BankId) -> Option<Statement> {
        let submission = self.get_submission()?;
        let (chain_id, bank_key) = (self.chain_id.0, self.sender.0);
        Some(Statement {
            context: ProofContext {
                chain_id,
                round: self.round,
                bank_id,
                bank_key,
                proof_version: submission.proof_version,
            },
            shape: submission.shape.clone(),
            commitment: submission.commitment.0,
            score: submission.score,
        })
    }

    /// Returns whether `proof` is the one that this header names. Only a submission has a proof.
    pub fn matches_proof(&self, proof: &[u8]) -> bool {
        self.get_submission().map_or(proof.is_empty(), |submission| {
            submission.proof_hash == compute_hash(Domain::Proof, proof)
        })
    }
}

/// A header with its sender's signature.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct SignedHeader {
    /// The header.
    pub header: Header,
    /// The sender's signature on the id.
    pub signature: Signature,
}

/// The unit of admission.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transaction {
    /// The signed header.
    pub signed_header: SignedHeader,
    /// The proof of a submission; otherwise empty.
    pub proof: Bytes,
}

impl Transaction {
    /// The longest encoded transaction, in bytes.
    pub const MAX_ENCODED_LENGTH: usize =
        MAX_HEADER_LENGTH + size_of::<Signature>() + size_of::<u32>() + MAX_PROOF_LENGTH;

    /// Signs `body` for one round of one chain.
    pub fn sign(
        sender: &dyn Signer,
        chain_id: ChainId,
        round: Round,
        body: Body,
        proof: Bytes,
    ) -> Self {
        let header = Header { chain_id, round, sender: sender.get_public_key(), body };
        let signature = sender.sign_digest(&Digest(header.compute_id().0));
        Self { signed_header: SignedHeader { header, signature }, proof }
    }

    /// Signs the submission of a proof, for the chain and round of its `statement`.
    pub fn sign_submission(
        bank: &dyn Signer,
        benchmark_digest: BenchmarkDigest,
        statement: &Statement,
        proof: Bytes,
    ) -> Self {
        let body = Body::Submission(Submission {
            benchmark_digest,
            shape: statement.shape.clone(),
            commitment: Commitment(statement.commitment),
            score: statement.score,
            proof_hash: compute_hash(Domain::Proof, &proof[..]),
            proof_version: statement.context.proof_version,
            cutoff_record_hash: None,
        });
        Self::sign(bank, ChainId(statement.context.chain_id), statement.context.round, body, proof)
    }

    /// Returns this submission with the `cutoff_record_hash` of its round, signed by `bank`. The
    /// proof does not depend on that hash. Any other transaction is returned unchanged.
    pub fn bind_to_cutoff(
        mut self,
        bank: &dyn Signer,
        cutoff_record_hash: Option<RecordHash>,
    ) -> Self {
        let SignedHeader { header, signature } = &mut self.signed_header;
        if let Body::Submission(submission) = &mut header.body
            && submission.cutoff_record_hash != cutoff_record_hash
        {
            submission.cutoff_record_hash = cutoff_record_hash;
            *signature = bank.sign_digest(&Digest(header.compute_id().0));
        }
        self
    }

    /// Returns the header.
    pub fn get_header(&self) -> &Header {
        &self.signed_header.header
    }

    /// Returns whether this is the transaction `id`, with its sender's signature and its proof.
    pub fn is_authentic(&self, id: TransactionId, scheme: &dyn SignatureScheme) -> bool {
        self.get_signature_of(id).is_some_and(|s| scheme.is_valid(&s.digest, &s.key, &s.signature))
    }

    /// Like [`Self::is_authentic`] for each of `ids`, with the signatures in one batch.
    pub fn are_authentic(
        transactions: &[Self],
        ids: &[TransactionId],
        scheme: &dyn SignatureScheme,
    ) -> bool {
        let signatures =
            transactions.iter().zip(ids).map(|(transaction, id)| transaction.get_signature_of(*id));
        transactions.len() == ids.len()
            && signatures.collect::<Option<Vec<_>>>().is_some_and(|all| scheme.are_all_valid(&all))
    }

    /// Returns the sender's signature, unchecked, if the header and the proof are those of `id`.
    fn get_signature_of(&self, id: TransactionId) -> Option<crate::SignedDigest> {
        let SignedHeader { header, signature } = &self.signed_header;
        let signed =
            crate::SignedDigest { digest: Digest(id.0), key: header.sender, signature: *signature };
        (header.compute_id() == id && header.matches_proof(&self.proof)).then_some(signed)
    }
}

impl FileFormat for Transaction {
    const NAME: &'static str = "submission";
    const MAGIC: [u8; 8] = *b"ZKPOTTXN";
    const MAX_LENGTH: u64 = Self::MAX_ENCODED_LENGTH as u64 + 1024;
    /// A proof discloses linear combinations of the benchmark's rows.
    const ACCESS: Access = Access::OwnerOnly;
}
