//! Configuration changes: a list of edits that a quorum of operators approves.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_files::FileFormat;

use crate::draft::Draft;
use crate::{
    BankId, ChainId, Configuration, ConfigurationError, ConfigurationHash, Digest, Domain, Edit,
    EditList, MAX_HEADER_LENGTH, PublicKey, Round, Settings, Signature, SignatureScheme, Signer,
    compute_hash, get_quorum_size,
};

/// Edits of one specific configuration. Naming the parent makes a replay ineffective.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Change {
    /// The configuration to edit.
    pub parent_hash: ConfigurationHash,
    /// The edits, applied in order, all or none.
    #[schema(value_type = Vec<Edit>)]
    pub edits: EditList,
}

/// One operator's signature on a [`Change`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Approval {
    /// The operator's key in the parent configuration.
    pub operator_key: PublicKey,
    /// The signature on the change's hash.
    pub signature: Signature,
}

/// A change with the approvals collected so far.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct SignedChange {
    /// The change.
    pub change: Change,
    /// The approvals, in any order.
    pub approvals: Vec<Approval>,
}

/// Why a change cannot be applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ChangeError {
    #[error("the change edits configuration {actual}, but the current one is {expected}")]
    StaleParent { expected: ConfigurationHash, actual: ConfigurationHash },
    #[error("{actual} operators approved the change, expected at least {expected}")]
    TooFewApprovals { expected: usize, actual: usize },
    #[error("the approval of {0} is repeated, invalid or not an operator's")]
    InvalidApproval(PublicKey),
    #[error("there is no {role} named {name:?}")]
    UnknownName { role: &'static str, name: String },
    #[error("no benchmark is scheduled with first round {0}")]
    UnknownBenchmark(Round),
    #[error("round {round} is before round {activation_round}, when the change takes effect")]
    PastRound { round: Round, activation_round: Round },
    #[error("set_rules_version is {actual}, expected more than the current version, {current}")]
    RulesNotRaised { current: u32, actual: u32 },
    #[error(
        "the schema's first_round is {first_round}, expected a round after {activation_round}, \
         when the change takes effect"
    )]
    NoSchemaNotice { first_round: Round, activation_round: Round },
    #[error(
        "the benchmark with first round {first_round} was scheduled under another feature schema; \
         unschedule it, or adopt the schema in a later round"
    )]
    ConflictingSchemas { first_round: Round },
    #[error("the proposal or request is for chain {actual}, expected {expected}")]
    WrongChain { expected: ChainId, actual: ChainId },
    #[error("expiry_round is {actual}, expected {min} to {max}")]
    InvalidExpiry { actual: Round, min: Round, max: Round },
    #[error(
        "the proposal was made for the validators of round {actual}, but they changed in round \
         {expected}; propose it again"
    )]
    StaleCommittee { expected: Round, actual: Round },
    #[error("the proposal edits the validators with hash {actual}, expected {expected}")]
    OtherValidators { expected: Digest, actual: Digest },
    #[error("no approved proposal leads to the configuration that round {0} schedules")]
    UnexplainedSuccessor(Round),
    #[error("edit {}: {cause}", index + 1)]
    InvalidEdit { index: usize, cause: Box<ChangeError> },
    #[error(
        "{recovery_key} is not the recovery key of a member whose key is {bank_key}, or a request of \
         it has been applied since this one was made"
    )]
    StaleRecovery { recovery_key: PublicKey, bank_key: PublicKey },
    #[error("the recovery key's signature is invalid")]
    InvalidRecoverySignature,
    #[error("key {0} is not an unfrozen key of a registrar or bank, or a member's recovery key")]
    UnknownEditor(PublicKey),
    #[error("the transaction has {actual} edits, expected 1 to {max}")]
    InvalidEditCount { actual: usize, max: usize },
    #[error("{actual} edits concern all banks of a registrar, expected at most {max}")]
    TooManyBulkEdits { actual: usize, max: usize },
    #[error(
        "the edits have {length} bytes, but a proposal that changes more than banks and registrars can \
         have {max_length}; propose the edits of those separately"
    )]
    RuleEditsTooLarge { length: usize, max_length: usize },
    #[error("a {role} may not send the edit `{edit}`")]
    ForbiddenEdit { role: &'static str, edit: &'static str },
    #[error("this {role} has no authority over {name:?}")]
    NoAuthority { role: &'static str, name: String },
    #[error(
        "group {0:?} has only banks that this registrar does not manage; add the bank without it, and \
         ask the operators for `set_group`"
    )]
    ForeignGroup(String),
    #[error(
        "the bank's registrar {0:?} is frozen, so only operators can lift a freeze of the bank"
    )]
    FrozenRegistrar(String),
    #[error("key {0} already has a role in the configuration; generate a new key")]
    KeyInUse(PublicKey),
    #[error("bank name {0:?} starts with `#`, which is reserved for discarded banks")]
    ReservedName(String),
    #[error(
        "registrar {name:?} has reached its max_bank_count of {max}, which includes former members"
    )]
    RegistrarLimit { name: String, max: u32 },
    #[error(
        "registrar {name:?} has no max_bank_count, so it cannot use the bank ids from {first_id} on"
    )]
    ReservedIds { name: String, first_id: BankId },
    #[error(transparent)]
    InvalidResult(#[from] ConfigurationError),
}

impl ChangeError {
    /// Returns `cause` as the error of the edit at `index`.
    pub(crate) fn locate_edit(index: usize, cause: Self) -> Self {
        Self::InvalidEdit { index, cause: Box::new(cause) }
    }
}

impl Change {
    /// Returns the digest that operators sign.
    pub fn compute_hash(&self) -> Digest {
        compute_hash(Domain::Change, self)
    }

    /// Returns the approval of `operator`.
    pub fn create_approval(&self, operator: &dyn Signer) -> Approval {
        Approval {
            operator_key: operator.get_public_key(),
            signature: operator.sign_digest(&self.compute_hash()),
        }
    }

    /// Returns the configuration that replaces `parent` from `activation_round` on.
    pub fn apply_to(
        &self,
        parent: &Configuration,
        activation_round: Round,
    ) -> Result<Configuration, ChangeError> {
        Ok(self.apply_to_draft(&Draft::new(parent, activation_round))?.finish().0)
    }

    /// Even edits of only the members make a successor, which prevents a replay.
    pub(crate) fn apply_to_draft<'a>(&self, draft: &Draft<'a>) -> Result<Draft<'a>, ChangeError> {
        self.check_parent(draft.parent)?;
        let mut draft = draft.clone();
        draft.begin_successor();
        draft.apply_operator_edits(&self.edits, |_, error| error)
    }

    fn check_parent(&self, parent: &Configuration) -> Result<(), ChangeError> {
        let (expected, actual) = (parent.get_hash(), self.parent_hash);
        if actual != expected {
            return Err(ChangeError::StaleParent { expected, actual });
        }
        Ok(())
    }
}

impl SignedChange {
    /// Checks that a quorum of the operators of `parent` approved the change.
    pub fn verify_approvals(
        &self,
        parent: &Configuration,
        scheme: &dyn SignatureScheme,
    ) -> Result<(), ChangeError> {
        self.change.check_parent(parent)?;
        let (digest, quorum_size) = (self.change.compute_hash(), parent.get_quorum_size());
        parent.check_approvals(&digest, &self.approvals, quorum_size, scheme)
    }
}

impl Settings {
    /// Returns how many validators, or operators, make a quorum.
    pub fn get_quorum_size(&self) -> usize {
        get_quorum_size(self.validators.len())
    }

    /// Returns the value of an [`Edit::RequireValidators`] that applies to these settings.
    pub fn compute_validators_hash(&self) -> Digest {
        compute_hash(Domain::Validators, &self.validators)
    }

    /// Returns whether `key` approves configuration changes.
    pub fn is_operator(&self, key: &PublicKey) -> bool {
        self.validators.iter().any(|validator| validator.operator_key == *key)
    }

    /// Returns `key` if it is an operator's, or else the key of the operator whose validator has it.
    pub fn find_operator_key(&self, key: &PublicKey) -> Option<PublicKey> {
        let validator = self.validators.iter().find(|validator| validator.public_key == *key);
        self.is_operator(key).then_some(*key).or(validator.map(|validator| validator.operator_key))
    }

    /// Checks that `approvals` are signatures on `digest` by at least `min_count` distinct operators.
    pub fn check_approvals(
        &self,
        digest: &Digest,
        approvals: &[Approval],
        min_count: usize,
        scheme: &dyn SignatureScheme,
    ) -> Result<(), ChangeError> {
        let mut operator_keys = BTreeSet::new();
        for Approval { operator_key, signature } in approvals {
            if !(self.is_operator(operator_key)
                && operator_keys.insert(operator_key)
                && scheme.is_valid(digest, operator_key, signature))
            {
                return Err(ChangeError::InvalidApproval(*operator_key));
            }
        }
        let (expected, actual) = (min_count, operator_keys.len());
        if actual < expected {
            return Err(ChangeError::TooFewApprovals { expected, actual });
        }
        Ok(())
    }
}

impl FileFormat for SignedChange {
    const NAME: &'static str = "configuration change";
    const MAGIC: [u8; 8] = *b"ZKPOTCHG";
    /// The margin is for approvals by other keys, which are dropped when the change is submitted.
    const MAX_LENGTH: u64 = 2 * MAX_HEADER_LENGTH as u64;
}
