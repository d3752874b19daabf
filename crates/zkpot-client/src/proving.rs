//! Creating and checking one submission, without a network.

use zkpot_ledger::{
    BankId, BenchmarkDigest, Configuration, Ed25519, HeaderError, Round, Signer, Transaction,
};
use zkpot_model::PrivateModel;
use zkpot_proof::{ProofContext, ProveError, Prover, Verifier, VerifyError};

/// The bank id in a non-member's proof. No bank has it, and validators refuse the sender anyway.
const NON_MEMBER_ID: BankId = BankId::MAX;

/// Why a submission is invalid.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SubmissionError {
    #[error("the transaction is not a submission")]
    NotSubmission,
    #[error("the signature or the proof does not match the header")]
    NotAuthentic,
    #[error(transparent)]
    Header(#[from] HeaderError),
    #[error("the proof is invalid: {0}")]
    Proof(#[from] VerifyError),
}

/// Proves the score of `model` on the benchmark of `prover`, on the current rayon pool, and signs
/// the submission for `round`. Whether the round admits it is for the validators to say.
pub fn prove_submission(
    prover: &Prover,
    bank: &dyn Signer,
    configuration: &Configuration,
    round: Round,
    model: &PrivateModel,
) -> Result<Transaction, ProveError> {
    let bank_key = bank.get_public_key();
    let context = configuration.build_proof_context(round, &bank_key).unwrap_or(ProofContext {
        chain_id: configuration.chain_id.0,
        round,
        bank_id: NON_MEMBER_ID,
        bank_key: bank_key.0,
        proof_version: configuration.get_proof_version(),
    });
    let (statement, proof) = prover.prove(&context, model)?;
    let digest = BenchmarkDigest(prover.get_benchmark().get_digest());
    Ok(Transaction::sign_submission(bank, digest, &statement, proof.into()))
}

/// Checks that a member signed `transaction`, and that its proof proves the stated score on the
/// benchmark of `verifier`. `configuration` is that of the transaction's round.
pub fn verify_submission(
    verifier: &Verifier,
    configuration: &Configuration,
    transaction: &Transaction,
) -> Result<(), SubmissionError> {
    let header = transaction.get_header();
    let submission = header.get_submission().ok_or(SubmissionError::NotSubmission)?;
    let (expected, actual) = (configuration.chain_id, header.chain_id);
    if actual != expected {
        return Err(HeaderError::WrongChain { expected, actual }.into());
    }
    let expected = BenchmarkDigest(verifier.get_benchmark().get_digest());
    let actual = submission.benchmark_digest;
    if actual != expected {
        return Err(HeaderError::WrongBenchmark { expected, actual }.into());
    }
    if !transaction.is_authentic(header.compute_id(), &Ed25519) {
        return Err(SubmissionError::NotAuthentic);
    }
    let statement =
        configuration.build_statement(header).ok_or(HeaderError::UnknownBank(header.sender))?;
    Ok(verifier.verify(&statement, &transaction.proof)?)
}
