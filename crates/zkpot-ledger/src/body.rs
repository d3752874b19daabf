//! What a transaction asks for, and its encoding under each rules version.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_model::{Architecture, ConfusionMatrix, ModelShape, ProofVersion};

use crate::rules::{decode_value, reject_encoding};
use crate::{
    Announcement, BenchmarkDigest, Commitment, Digest, Edit, EditList, ProposalApprovals,
    RecordHash, Release, SignedChange, SignedProposal, SignedRecovery, Withdrawal,
};

/// A network's submission with proof version 1 and no cut-off record.
const VERSION_1_SUBMISSION_TAG: u8 = 0;
const REGISTRATION_TAG: u8 = 1;
const CHANGE_TAG: u8 = 2;
/// Any other submission.
const SUBMISSION_TAG: u8 = 3;
const ADVANCE_REGISTRATION_TAG: u8 = 4;
const ANNOUNCEMENT_TAG: u8 = 5;
const RELEASE_TAG: u8 = 6;
const WITHDRAWAL_TAG: u8 = 7;
const MEMBER_EDITS_TAG: u8 = 8;
const PROPOSAL_TAG: u8 = 9;
const APPROVALS_TAG: u8 = 10;
const RETRACTION_TAG: u8 = 11;
const RECOVERY_TAG: u8 = 12;

/// The claim that a committed model has this score on the round's benchmark.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Submission {
    /// The benchmark.
    pub benchmark_digest: BenchmarkDigest,
    /// The model's family and dimensions.
    #[serde(flatten)]
    pub shape: ModelShape,
    /// The model.
    pub commitment: Commitment,
    /// The model's predictions against the labels.
    pub score: ConfusionMatrix,
    /// The hash of the proof, in [`Domain::Proof`](crate::Domain::Proof).
    pub proof_hash: Digest,
    /// The protocol of the proof; 1 if absent.
    #[serde(default = "ProofVersion::get_implicit")]
    #[serde(skip_serializing_if = "ProofVersion::is_implicit")]
    #[schema(value_type = u8)]
    pub proof_version: ProofVersion,
    /// The record of a holdout's cut-off round. Validators cannot insert a registration into the
    /// history that it commits to and still keep this submission.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cutoff_record_hash: Option<RecordHash>,
}

impl Submission {
    /// Returns the architecture if the encoding of version 1 can express this submission.
    fn get_version_1_architecture(&self) -> Option<&Architecture> {
        match (&self.shape, self.proof_version, self.cutoff_record_hash) {
            (ModelShape::Network(architecture), ProofVersion::V1, None) => Some(architecture),
            _ => None,
        }
    }
}

/// The model that a bank will use on holdout benchmarks, until it registers another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Registration {
    /// Of a bank's registrations the latest round counts, then the highest sequence number, then
    /// the lowest id. Rules version 1 ignores the round.
    pub sequence_number: u64,
    /// The model.
    pub commitment: Commitment,
}

/// A registration that takes effect with the next feature schema, and replaces none before that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct AdvanceRegistration {
    /// The scheduled schema.
    pub schema_digest: Digest,
    /// A model for that schema.
    pub registration: Registration,
}

/// What a transaction asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Body {
    /// A bank's score, with a proof.
    Submission(Submission),
    /// A bank's holdout model.
    Registration(Registration),
    /// A configuration change, sent by any one operator.
    Change(Box<SignedChange>),
    /// A bank's holdout model for the next feature schema.
    AdvanceRegistration(AdvanceRegistration),
    /// A curator's new holdout.
    Announcement(Announcement),
    /// A curator's request to use an announced holdout.
    Release(Release),
    /// A curator's statement that a holdout must score no round.
    Withdrawal(Withdrawal),
    /// Edits by a registrar, or by a bank with its key or its recovery key.
    #[schema(value_type = Vec<Edit>)]
    MemberEdits(EditList),
    /// An operator's proposal, with any approvals that it already has.
    Proposal(Box<SignedProposal>),
    /// Approvals of a proposal, sent by any one operator or validator.
    Approvals(ProposalApprovals),
    /// A proposer's request to drop its open proposal. The approvals stay valid until it expires.
    Retraction {
        /// The hash of the proposal.
        proposal_hash: Digest,
    },
    /// The edits of an offline recovery key, sent by any participant.
    Recovery(Box<SignedRecovery>),
}

/// The classes of transactions. A sender has a separate limit per round for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum BodyKind {
    /// A bank's score.
    Submission,
    /// A bank's holdout model.
    Registration,
    /// An edit of the configuration, or a curator's transaction.
    Governance,
}

impl Body {
    /// Returns the class of this body.
    pub fn get_kind(&self) -> BodyKind {
        match self {
            Self::Submission(_) => BodyKind::Submission,
            Self::Registration(_) | Self::AdvanceRegistration(_) => BodyKind::Registration,
            Self::Change(_)
            | Self::Announcement(_)
            | Self::Release(_)
            | Self::Withdrawal(_)
            | Self::MemberEdits(_)
            | Self::Proposal(_)
            | Self::Approvals(_)
            | Self::Retraction { .. }
            | Self::Recovery(_) => BodyKind::Governance,
        }
    }

    /// Returns the registration, for the current or the next feature schema.
    pub fn get_registration(&self) -> Option<Registration> {
        match self {
            Self::Registration(registration) => Some(*registration),
            Self::AdvanceRegistration(body) => Some(body.registration),
            _ => None,
        }
    }

    /// Returns the edits that a member sends, or that a recovery key has signed.
    pub fn get_member_edits(&self) -> Option<&EditList> {
        match self {
            Self::MemberEdits(edits) => Some(edits),
            Self::Recovery(signed) => Some(&signed.request.edits),
            _ => None,
        }
    }

    /// Returns the benchmark that a validator must hold before it votes for this body.
    pub fn get_required_benchmark(&self) -> Option<BenchmarkDigest> {
        match self {
            Self::Submission(submission) => Some(submission.benchmark_digest),
            Self::Release(release) => Some(release.digest),
            _ => None,
        }
    }
}

impl BorshSerialize for Body {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Submission(submission) => match submission.get_version_1_architecture() {
                Some(architecture) => {
                    let Submission { benchmark_digest, commitment, score, proof_hash, .. } =
                        submission;
                    let fields = (benchmark_digest, architecture, commitment, score, proof_hash);
                    borsh::to_writer(writer, &(VERSION_1_SUBMISSION_TAG, fields))
                }
                None => borsh::to_writer(writer, &(SUBMISSION_TAG, submission)),
            },
            Self::Registration(body) => borsh::to_writer(writer, &(REGISTRATION_TAG, body)),
            Self::Change(body) => borsh::to_writer(writer, &(CHANGE_TAG, body)),
            Self::AdvanceRegistration(body) => {
                borsh::to_writer(writer, &(ADVANCE_REGISTRATION_TAG, body))
            }
            Self::Announcement(body) => borsh::to_writer(writer, &(ANNOUNCEMENT_TAG, body)),
            Self::Release(body) => borsh::to_writer(writer, &(RELEASE_TAG, body)),
            Self::Withdrawal(body) => borsh::to_writer(writer, &(WITHDRAWAL_TAG, body)),
            Self::MemberEdits(body) => borsh::to_writer(writer, &(MEMBER_EDITS_TAG, body)),
            Self::Proposal(body) => borsh::to_writer(writer, &(PROPOSAL_TAG, body)),
            Self::Approvals(body) => borsh::to_writer(writer, &(APPROVALS_TAG, body)),
            Self::Retraction { proposal_hash } => {
                borsh::to_writer(writer, &(RETRACTION_TAG, proposal_hash))
            }
            Self::Recovery(body) => borsh::to_writer(writer, &(RECOVERY_TAG, body)),
        }
    }
}

impl BorshDeserialize for Body {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match decode_value(reader)? {
            VERSION_1_SUBMISSION_TAG => Ok(Self::Submission(Submission {
                benchmark_digest: decode_value(reader)?,
                shape: ModelShape::Network(decode_value(reader)?),
                commitment: decode_value(reader)?,
                score: decode_value(reader)?,
                proof_hash: decode_value(reader)?,
                proof_version: ProofVersion::V1,
                cutoff_record_hash: None,
            })),
            REGISTRATION_TAG => decode_value(reader).map(Self::Registration),
            CHANGE_TAG => decode_value(reader).map(Self::Change),
            ADVANCE_REGISTRATION_TAG => decode_value(reader).map(Self::AdvanceRegistration),
            ANNOUNCEMENT_TAG => decode_value(reader).map(Self::Announcement),
            RELEASE_TAG => decode_value(reader).map(Self::Release),
            WITHDRAWAL_TAG => decode_value(reader).map(Self::Withdrawal),
            MEMBER_EDITS_TAG => decode_value(reader).map(Self::MemberEdits),
            PROPOSAL_TAG => decode_value(reader).map(Self::Proposal),
            APPROVALS_TAG => decode_value(reader).map(Self::Approvals),
            RETRACTION_TAG => Ok(Self::Retraction { proposal_hash: decode_value(reader)? }),
            RECOVERY_TAG => decode_value(reader).map(Self::Recovery),
            SUBMISSION_TAG => {
                let submission: Submission = decode_value(reader)?;
                // Each value has one encoding.
                if submission.get_version_1_architecture().is_some() {
                    return reject_encoding("a submission of version 1 must have body tag 0");
                }
                Ok(Self::Submission(submission))
            }
            tag => reject_encoding(format!("the body tag {tag} is unknown to this release")),
        }
    }
}
