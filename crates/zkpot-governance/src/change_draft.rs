//! The file in which operators pass a change or a proposal around, and collect its approvals.

use std::collections::BTreeSet;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_files::{FileError, FileErrorKind, FileFormat, IfExists};
use zkpot_ledger::{
    Approval, Change, ChangeError, Configuration, ConfigurationHash, Digest, Domain, Edit,
    EditList, Proposal, PublicKey, Round, ScheduledBenchmark, SignedChange, Signer, compute_hash,
};

use crate::GovernanceError;

/// What operators sign.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    /// Edits of one configuration, which are all that rules before version 4 admit.
    Change(Change),
    /// Edits whose approvals outlast other changes.
    Proposal(Proposal),
}

impl Subject {
    /// Returns the digest that operators sign.
    pub fn compute_hash(&self) -> Digest {
        match self {
            Self::Change(change) => change.compute_hash(),
            Self::Proposal(proposal) => proposal.compute_hash(),
        }
    }

    /// Returns the edits.
    pub fn get_edits(&self) -> &EditList {
        match self {
            Self::Change(Change { edits, .. }) | Self::Proposal(Proposal { edits, .. }) => edits,
        }
    }
}

/// A [`Subject`] with its approvals, and what an offline signer must know about the ledger. Only the
/// subject is signed: the rest guards against mistakes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChangeDraft {
    /// The edits.
    pub subject: Subject,
    /// The approvals, in any order.
    pub approvals: Vec<Approval>,
    /// The newest configuration when the file was made.
    pub parent_hash: ConfigurationHash,
    /// `None` in a file of release 0.4.
    origin: Option<Origin>,
}

/// The parts of the parent configuration that a draft keeps.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Origin {
    operator_keys: Vec<PublicKey>,
    /// The result of [`hash_replaced_settings`].
    replaced_settings_hash: Digest,
}

impl FileFormat for ChangeDraft {
    const NAME: &'static str = SignedChange::NAME;
    const MAGIC: [u8; 8] = *b"ZKPOTDRF";
    const MAX_LENGTH: u64 = SignedChange::MAX_LENGTH;
}

impl ChangeDraft {
    /// Returns a draft without approvals, for which `parent` is the newest configuration.
    pub fn new(subject: Subject, parent: &Configuration) -> Self {
        let origin = Origin {
            operator_keys: parent.validators.iter().map(|entry| entry.operator_key).collect(),
            replaced_settings_hash: hash_replaced_settings(subject.get_edits(), parent),
        };
        Self {
            subject,
            approvals: Vec::new(),
            parent_hash: parent.get_hash(),
            origin: Some(origin),
        }
    }

    /// Reads a draft, or a change file of release 0.4.
    pub fn load_file(path: &Path) -> Result<Self, FileError> {
        match Self::read_file(path) {
            Err(FileError { kind: FileErrorKind::WrongFormat { .. }, .. }) => {
                let SignedChange { change, approvals } = SignedChange::read_file(path)?;
                let parent_hash = change.parent_hash;
                Ok(Self { subject: Subject::Change(change), approvals, parent_hash, origin: None })
            }
            result => result,
        }
    }

    /// Creates the file `path`, in the format that the draft was read from.
    pub fn create_file(&self, path: &Path) -> Result<(), FileError> {
        match (&self.subject, &self.origin) {
            (Subject::Change(change), None) => {
                let (change, approvals) = (change.clone(), self.approvals.clone());
                SignedChange { change, approvals }.write_file(path, IfExists::Fail)
            }
            _ => self.write_file(path, IfExists::Fail),
        }
    }

    /// Returns the keys whose approvals count, if the file lists them.
    pub fn get_operator_keys(&self) -> Option<&[PublicKey]> {
        self.origin.as_ref().map(|origin| &origin.operator_keys[..])
    }

    /// Adds the approval of `operator`, unless the file shows that it would not count.
    pub fn add_approval(&mut self, operator: &dyn Signer) -> Result<Approval, GovernanceError> {
        let operator_key = operator.get_public_key();
        if self.get_operator_keys().is_some_and(|keys| !keys.contains(&operator_key)) {
            return Err(GovernanceError::NotOperator(operator_key));
        }
        let signature = operator.sign_digest(&self.subject.compute_hash());
        self.merge_approvals([Approval { operator_key, signature }]);
        Ok(Approval { operator_key, signature })
    }

    /// Adds `approvals`, and leaves one for each key, in ascending order.
    pub fn merge_approvals(&mut self, approvals: impl IntoIterator<Item = Approval>) {
        self.approvals.extend(approvals);
        self.approvals.sort_by_key(|approval| approval.operator_key);
        self.approvals.dedup_by_key(|approval| approval.operator_key);
    }

    /// Makes the operators of `configuration` those whose approvals count, and returns the keys of the
    /// other approvals, which it removes.
    pub fn adopt_operators(&mut self, configuration: &Configuration) -> Vec<PublicKey> {
        if let Some(origin) = &mut self.origin {
            origin.operator_keys =
                configuration.validators.iter().map(|v| v.operator_key).collect();
        }
        let is_foreign =
            |approval: &mut Approval| !configuration.is_operator(&approval.operator_key);
        self.approvals.extract_if(.., is_foreign).map(|approval| approval.operator_key).collect()
    }

    /// Returns the edits as a change of `newest`, for [`review_change`](crate::review_change).
    pub fn to_change(&self, newest: &Configuration) -> Change {
        match &self.subject {
            Subject::Change(change) => change.clone(),
            Subject::Proposal(proposal) => Change {
                parent_hash: newest.get_hash(),
                edits: proposal.list_effective_edits(newest),
            },
        }
    }

    /// Returns the edits with which the ledger would first take this draft's keys from banks of `newest`.
    pub fn list_evictions(&self, newest: &Configuration, activation_round: Round) -> Vec<Edit> {
        match &self.subject {
            // The holder of a key may be one that the proposal discards anyway.
            Subject::Proposal(proposal) if proposal.apply_to(newest, activation_round).is_err() => {
                newest.list_evicting_edits(&proposal.edits)
            }
            _ => Vec::new(),
        }
    }

    /// Checks that the edits apply to `newest` from `activation_round` on, and that no competing change
    /// has replaced one of their settings since the draft was made.
    pub fn check_applicable(
        &self,
        newest: &Configuration,
        activation_round: Round,
    ) -> Result<(), ChangeError> {
        let _child = match &self.subject {
            Subject::Change(change) => change.apply_to(newest, activation_round)?,
            Subject::Proposal(proposal) => proposal.apply_admitted(newest, activation_round)?,
        };
        let hash = hash_replaced_settings(self.subject.get_edits(), newest);
        if self.origin.as_ref().is_some_and(|origin| origin.replaced_settings_hash != hash) {
            let (expected, actual) = (newest.get_hash(), self.parent_hash);
            return Err(ChangeError::StaleParent { expected, actual });
        }
        Ok(())
    }
}

/// Returns whether the result of `first` and `second` depends on their order, because both replace one
/// setting or edit one bank. Freezes alone do not count, so that nothing delays them.
pub fn have_common_target(first: &EditList, second: &EditList) -> bool {
    let find_target = |edit: Edit| match edit {
        Edit::SetMaxHiddenUnits(_) | Edit::SetMaxVerificationCost(_) => {
            Some(("model_limit", String::new()))
        }
        Edit::SetRewardRule(_)
        | Edit::SetMaxBenchmarkAgeSeconds(_)
        | Edit::SetSettlementIntervalSeconds(_)
        | Edit::SetSubmitterTimeoutSeconds(_)
        | Edit::ScheduleSchema(_) => Some((edit.into(), String::new())),
        Edit::ScheduleBenchmark(ScheduledBenchmark { first_round, .. })
        | Edit::UnscheduleBenchmark { first_round } => Some(("schedule", first_round.to_string())),
        Edit::ReplaceRegistrar(registrar) => Some(("registrar", registrar.name)),
        _ if edit.is_freeze() => None,
        _ => edit.get_bank_name().map(|name| ("bank", name.to_owned())),
    };
    let targets = BTreeSet::from_iter(first.iter().filter_map(find_target));
    second.iter().filter_map(find_target).any(|target| targets.contains(&target))
}

/// Hashes the values in `configuration` that `edits` would overwrite. It omits what members can change,
/// so that no member can block the operators.
fn hash_replaced_settings(edits: &EditList, configuration: &Configuration) -> Digest {
    fn hash_value(value: &impl BorshSerialize) -> Option<Digest> {
        Some(compute_hash(Domain::Change, value))
    }
    let hashes = edits.iter().filter_map(|edit| match edit {
        Edit::SetRewardRule(_) => hash_value(&configuration.reward_rule),
        Edit::SetMaxHiddenUnits(_) | Edit::SetMaxVerificationCost(_) => {
            hash_value(&configuration.model_limit)
        }
        Edit::SetMaxBenchmarkAgeSeconds(_) => hash_value(&configuration.max_benchmark_age_seconds),
        Edit::SetSettlementIntervalSeconds(_) => {
            hash_value(&configuration.settlement_interval_seconds)
        }
        Edit::SetSubmitterTimeoutSeconds(_) => hash_value(&configuration.submitter_timeout_seconds),
        _ => None,
    });
    compute_hash(Domain::Change, &Vec::from_iter(hashes))
}
