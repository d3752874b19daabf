//! The rules of admission for one round.

use std::sync::Arc;

use zkpot_model::{MAX_PROOF_LENGTH, ProofContext, ProofVersion, Statement};

use crate::registrations::Registrations;
use crate::schedule::ACTIVATION_DELAY;
use crate::{
    BankId, BenchmarkDigest, Body, ChainId, ChangeError, Commitment, Committee, Configuration,
    Digest, Header, HoldoutQueue, MAX_HEADER_LENGTH, ProposalApprovals, PublicKey, RecordHash,
    Round, RoundBenchmark, ScheduledBenchmark, SignatureScheme, SignedHeader, SignedProposal,
    Submission, Transaction, UnsupportedRules, Verified,
};

/// Why a round does not admit a transaction, whatever its proof.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum HeaderError {
    #[error("the transaction is for chain {actual}, expected {expected}")]
    WrongChain { expected: ChainId, actual: ChainId },
    #[error("the transaction is for round {actual}, expected round {expected}")]
    WrongRound { expected: Round, actual: Round },
    #[error("the {part} has {length} bytes, over the limit of {max_length}")]
    TooLarge { part: &'static str, length: usize, max_length: usize },
    #[error("key {0} is not a member bank's in this round")]
    UnknownBank(PublicKey),
    #[error("key {0} is not an operator's in this round")]
    UnknownOperator(PublicKey),
    #[error("key {0} is not a participant's in this round")]
    UnknownParticipant(PublicKey),
    #[error("a proposal that a validator's key sends must have the approval of its operator, {0}")]
    UnapprovedProposal(PublicKey),
    #[error("key {0} is not a curator's in this round")]
    UnknownCurator(PublicKey),
    #[error("the holdout has feature schema {actual}, but this round announces schema {expected}")]
    WrongSchema { expected: Digest, actual: Digest },
    #[error("feature schema {0} is not the next scheduled one in this round")]
    UnscheduledSchema(Digest),
    #[error("benchmark {0} was not an unreleased holdout of this curator two rounds ago")]
    NotAnnounced(BenchmarkDigest),
    #[error("a withdrawal needs rules version 4, but the round has version {0}")]
    WithdrawalNotAdmitted(u32),
    #[error("the sender's signature is invalid")]
    InvalidSignature,
    #[error("the proof does not have the hash that the header names")]
    ProofHashMismatch,
    #[error("no benchmark is scheduled for round {0}")]
    NoBenchmark(Round),
    #[error("the proof is on benchmark {actual}, but the round uses {expected}")]
    WrongBenchmark { expected: BenchmarkDigest, actual: BenchmarkDigest },
    #[error("the model has {actual} {unit}, over the limit of {max}")]
    ModelTooLarge { unit: &'static str, actual: u32, max: u32 },
    #[error(
        "the round admits only networks; for tree ensembles, the operators must activate rules \
         version 2 and replace max_hidden_units with max_verification_cost"
    )]
    ForestNotAdmitted,
    #[error(
        "the round admits forests of at most 512 features, 8,192 trees, 64 levels and 524,288 leaves \
         or slots; for larger ones, the operators must activate rules version 4"
    )]
    ExtendedShapeNotAdmitted,
    #[error(
        "the proof has version {actual}, but the round admits version {expected}; prove again with \
         a release of zkpot that supports the round's rules"
    )]
    WrongProofVersion { expected: ProofVersion, actual: ProofVersion },
    #[error(
        "cutoff_record_hash is {}, expected {}",
        format_optional_hash(actual),
        format_optional_hash(expected)
    )]
    WrongCutoffRecord { expected: Option<RecordHash>, actual: Option<RecordHash> },
    #[error("the bank had not registered commitment {commitment} by cut-off round {cutoff_round}")]
    UnregisteredCommitment { commitment: Commitment, cutoff_round: Round },
    #[error(transparent)]
    InvalidChange(#[from] ChangeError),
    #[error(transparent)]
    UnsupportedRules(#[from] UnsupportedRules),
}

fn format_optional_hash(hash: &Option<RecordHash>) -> String {
    hash.map_or_else(|| "none".to_owned(), |hash| hash.to_string())
}

/// Everything that decides admission to round r. It is a function of the records up to r - 2, so
/// all correct validators agree on it while round r - 1 is still open.
#[derive(Clone, Debug)]
pub struct RoundContext {
    committee: Committee,
    benchmark: Option<RoundBenchmark>,
    cutoff_registrations: Arc<Registrations>,
    /// The rolling holdouts after round r - 2.
    holdouts: HoldoutQueue,
}

impl RoundContext {
    pub(crate) fn new(
        committee: Committee,
        benchmark: Option<RoundBenchmark>,
        cutoff_registrations: Arc<Registrations>,
        holdouts: HoldoutQueue,
    ) -> Self {
        Self { committee, benchmark, cutoff_registrations, holdouts }
    }

    /// Returns the round.
    pub fn get_round(&self) -> Round {
        self.committee.get_round()
    }

    /// Returns the round's validators.
    pub fn get_committee(&self) -> &Committee {
        &self.committee
    }

    /// Returns the round's configuration.
    pub fn get_configuration(&self) -> &Arc<Configuration> {
        self.committee.get_configuration()
    }

    /// Returns the round's deadline, in Unix milliseconds.
    pub fn get_deadline_ms(&self) -> u64 {
        self.get_configuration().timing.get_deadline_ms(self.get_round())
    }

    /// Returns the round's benchmark.
    pub fn get_benchmark(&self) -> Option<ScheduledBenchmark> {
        self.benchmark.map(|benchmark| benchmark.scheduled)
    }

    /// Returns the `cutoff_record_hash` that the round's submissions must have.
    pub fn get_cutoff_record_hash(&self) -> Option<RecordHash> {
        self.benchmark?.cutoff_record_hash
    }

    /// Returns the commitment that `bank_id` had registered by the cut-off of the round's holdout.
    pub fn get_cutoff_commitment(&self, bank_id: BankId) -> Option<Commitment> {
        self.cutoff_registrations.get(&bank_id).map(|(_, registration)| registration.commitment)
    }

    /// Checks everything about a transaction except that its proof proves its statement.
    pub fn verify_transaction(
        &self,
        transaction: Transaction,
    ) -> Result<Verified<Transaction>, HeaderError> {
        let Transaction { signed_header, proof } = &transaction;
        self.check_transaction(signed_header, Some(proof), self.committee.get_scheme())?;
        Ok(Verified(transaction))
    }

    /// Like [`verify_transaction`](Self::verify_transaction), but `proof` is optional, and `scheme` checks
    /// the signatures.
    pub fn check_transaction(
        &self,
        signed_header: &SignedHeader,
        proof: Option<&[u8]>,
        scheme: &dyn SignatureScheme,
    ) -> Result<(), HeaderError> {
        check_length("proof", proof.map_or(0, <[u8]>::len), MAX_PROOF_LENGTH)?;
        self.check_signed_header(signed_header, scheme)?;
        let is_match = proof.is_none_or(|proof| signed_header.header.matches_proof(proof));
        is_match.then_some(()).ok_or(HeaderError::ProofHashMismatch)
    }

    fn check_signed_header(
        &self,
        signed_header: &SignedHeader,
        scheme: &dyn SignatureScheme,
    ) -> Result<(), HeaderError> {
        let SignedHeader { header, signature } = signed_header;
        let configuration = self.get_configuration();
        configuration.check_rules_supported()?;
        let (expected, actual) = (configuration.chain_id, header.chain_id);
        if actual != expected {
            return Err(HeaderError::WrongChain { expected, actual });
        }
        let (expected, actual) = (self.get_round(), header.round);
        if actual != expected {
            return Err(HeaderError::WrongRound { expected, actual });
        }
        let header_length = borsh::object_length(header).unwrap_or(usize::MAX);
        check_length("header", header_length, MAX_HEADER_LENGTH)?;
        let check_signature = || {
            let digest = Digest(header.compute_id().0);
            let is_valid = scheme.is_valid(&digest, &header.sender, signature);
            is_valid.then_some(()).ok_or(HeaderError::InvalidSignature)
        };
        let check_curator = || match configuration.is_curator(&header.sender) {
            true => check_signature(),
            false => Err(HeaderError::UnknownCurator(header.sender)),
        };
        let check_operator = || {
            configuration.require_membership_rules()?;
            let operator_key = configuration.find_operator_key(&header.sender);
            let operator_key = operator_key.ok_or(HeaderError::UnknownOperator(header.sender))?;
            check_signature().map(|()| operator_key)
        };
        match &header.body {
            Body::Submission(submission) => {
                let bank_id = configuration.get_sender_id(header)?;
                check_signature()?;
                self.check_submission(bank_id, submission)
            }
            Body::Registration(_) => {
                configuration.get_sender_id(header).and_then(|_| check_signature())
            }
            Body::AdvanceRegistration(body) => {
                configuration.get_sender_id(header).and_then(|_| check_signature())?;
                let next_schema = configuration.get_next_schema(header.round);
                let is_next =
                    next_schema.is_some_and(|next| next.schema_digest == body.schema_digest);
                is_next.then_some(()).ok_or(HeaderError::UnscheduledSchema(body.schema_digest))
            }
            Body::Announcement(body) => {
                check_curator()?;
                let (expected, actual) =
                    (configuration.get_schema_digest(header.round), body.schema_digest);
                (actual == expected)
                    .then_some(())
                    .ok_or(HeaderError::WrongSchema { expected, actual })
            }
            Body::Release(body) => {
                check_curator()?;
                let holdout = self.holdouts.find_holdout(body.digest);
                let is_releasable =
                    holdout.is_some_and(|h| h.curator == header.sender && h.first_round.is_none());
                is_releasable.then_some(()).ok_or(HeaderError::NotAnnounced(body.digest))
            }
            Body::Withdrawal(_) => {
                check_curator()?;
                let error = HeaderError::WithdrawalNotAdmitted(configuration.rules_version);
                configuration.has_version_4_rules().then_some(()).ok_or(error)
            }
            Body::Change(signed_change) => {
                if !configuration.is_operator(&header.sender) {
                    return Err(HeaderError::UnknownOperator(header.sender));
                }
                check_signature()?;
                signed_change.verify_approvals(configuration, scheme)?;
                signed_change.change.apply_to(configuration, header.round + ACTIVATION_DELAY)?;
                Ok(())
            }
            Body::MemberEdits(edits) => {
                configuration.require_membership_rules()?;
                configuration.find_editor_role(&header.sender)?;
                check_signature()?;
                Ok(configuration.check_member_edits(&header.sender, edits)?)
            }
            Body::Recovery(signed) => {
                configuration.require_membership_rules()?;
                if !configuration.is_named_participant(&header.sender) {
                    return Err(HeaderError::UnknownParticipant(header.sender));
                }
                check_signature()?;
                Ok(signed.check_request(configuration, header.round, scheme)?)
            }
            Body::Proposal(signed) => {
                let (operator_key, SignedProposal { proposal, approvals }) =
                    (check_operator()?, &**signed);
                // Otherwise a validator's online key could fill the limit of its operator.
                if header.sender != operator_key
                    && !approvals.iter().any(|approval| approval.operator_key == operator_key)
                {
                    return Err(HeaderError::UnapprovedProposal(operator_key));
                }
                configuration.check_approvals(&proposal.compute_hash(), approvals, 0, scheme)?;
                proposal.apply_to(configuration, header.round + ACTIVATION_DELAY)?;
                Ok(())
            }
            Body::Approvals(ProposalApprovals { proposal_hash, approvals }) => {
                check_operator()?;
                Ok(configuration.check_approvals(proposal_hash, approvals, 1, scheme)?)
            }
            Body::Retraction { .. } => check_operator().map(drop),
        }
    }

    fn check_submission(
        &self,
        bank_id: BankId,
        submission: &Submission,
    ) -> Result<(), HeaderError> {
        let expected = self.get_configuration().get_proof_version();
        if submission.proof_version != expected {
            return Err(HeaderError::WrongProofVersion {
                expected,
                actual: submission.proof_version,
            });
        }
        let benchmark = self.get_benchmark().ok_or(HeaderError::NoBenchmark(self.get_round()))?;
        let (expected, actual) = (benchmark.digest, submission.benchmark_digest);
        if actual != expected {
            return Err(HeaderError::WrongBenchmark { expected, actual });
        }
        let (expected, actual) = (self.get_cutoff_record_hash(), submission.cutoff_record_hash);
        if actual != expected {
            return Err(HeaderError::WrongCutoffRecord { expected, actual });
        }
        self.get_configuration().check_model_size(&submission.shape)?;
        let commitment = submission.commitment;
        if let Some(cutoff_round) = benchmark.get_cutoff_round()
            && self.get_cutoff_commitment(bank_id) != Some(commitment)
        {
            return Err(HeaderError::UnregisteredCommitment { commitment, cutoff_round });
        }
        Ok(())
    }
}

impl Configuration {
    /// Returns the statement that the proof of `header` must prove, or `None` if the header is not
    /// a member's submission.
    pub fn build_statement(&self, header: &Header) -> Option<Statement> {
        header.build_statement(self.find_bank_id(&header.sender)?)
    }

    /// Returns what a proof by the member `bank_key` in `round` is bound to.
    pub fn build_proof_context(&self, round: Round, bank_key: &PublicKey) -> Option<ProofContext> {
        let bank_id = self.find_bank_id(bank_key)?;
        Some(ProofContext {
            chain_id: self.chain_id.0,
            round,
            bank_id,
            bank_key: bank_key.0,
            proof_version: self.get_proof_version(),
        })
    }

    pub(crate) fn get_sender_id(&self, header: &Header) -> Result<BankId, HeaderError> {
        self.find_bank_id(&header.sender).ok_or(HeaderError::UnknownBank(header.sender))
    }
}

fn check_length(part: &'static str, length: usize, max_length: usize) -> Result<(), HeaderError> {
    if length > max_length {
        return Err(HeaderError::TooLarge { part, length, max_length });
    }
    Ok(())
}
