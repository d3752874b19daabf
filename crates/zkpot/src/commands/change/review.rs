//! Predicts whether a change would apply. `inspect` shows what keeps the other commands from sending.

use serde::Serialize;
use zkpot_api::{ApiError, ErrorCode, ProposalStatus};
use zkpot_client::Session;
use zkpot_governance::{ChangeDraft, GovernanceError, Subject, review_change};
use zkpot_ledger::{ACTIVATION_DELAY, ChangeError, ClosedProposal, Edit, get_quorum_size};

use super::Exceptions;
use super::draft::Draft;

/// How the change stands against the newest configuration.
#[derive(Serialize)]
pub struct Readiness {
    pub required_approval_count: usize,
    /// The validators whose operators have not approved.
    pub missing_approvals: Vec<String>,
    /// Why it would not apply if it were submitted now, or `None` if it would.
    pub refusal: Option<String>,
    /// The edits that would precede the proposal's, because other banks hold its keys.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub evictions: Vec<Edit>,
    /// Whether nothing but approvals is missing.
    pub is_approvable: bool,
    /// Whether a quorum confirmed that configuration. Otherwise it may be outdated.
    pub is_configuration_confirmed: bool,
}

impl Readiness {
    /// `status` is the ledger's, and `review` the result of [`review_draft`].
    pub fn new(
        draft: &ChangeDraft,
        session: &Session,
        status: Option<&ProposalStatus>,
        review: Result<(), GovernanceError>,
    ) -> Self {
        let (chain, round) = (session.get_reader().get_chain(), session.get_next_round());
        let parent = chain.get_newest();
        let obstacle = find_obstacle(draft, session, status).map(|error| error.message);
        let obstacle = review.err().map(|error| error.to_string()).or(obstacle);
        let is_early =
            matches!(draft.subject, Subject::Change(_)) && round < parent.activation_round;
        let too_early = is_early.then(|| {
            format!(
                "its parent configuration is active only from round {}",
                parent.activation_round
            )
        });
        let has_approved = |key| draft.approvals.iter().any(|a| a.operator_key == key);
        let missing = parent.validators.iter().filter(|v| !has_approved(v.operator_key));
        Self {
            required_approval_count: get_quorum_size(parent.validators.len()),
            missing_approvals: missing.map(|validator| validator.name.clone()).collect(),
            evictions: draft.list_evictions(parent, round + ACTIVATION_DELAY),
            is_approvable: obstacle.is_none(),
            refusal: obstacle.or(find_shortfall(draft, session).map(|e| e.message)).or(too_early),
            is_configuration_confirmed: session.get_reader().has_synchronized(),
        }
    }

    /// Also merges the ledger's approvals into `draft`, unless no quorum answers.
    pub async fn inspect_draft(
        draft: &mut Draft,
        session: &Session,
        exceptions: &Exceptions,
    ) -> anyhow::Result<Self> {
        let status = match draft.merge_status(session).await {
            Err(_) if !session.get_reader().has_synchronized() => None,
            result => result?,
        };
        let review = review_draft(&draft.file, session, exceptions).await;
        Ok(Self::new(&draft.file, session, status.as_ref(), review))
    }
}

/// Checks what the ledger's rules admit, but operators should not approve.
pub async fn review_draft(
    draft: &ChangeDraft,
    session: &Session,
    exceptions: &Exceptions,
) -> Result<(), GovernanceError> {
    let change = draft.to_change(session.get_reader().get_chain().get_newest());
    review_change(session.get_reader(), &change, &exceptions.names).await
}

/// Returns why no number of approvals would make the ledger apply `draft`.
pub fn find_obstacle(
    draft: &ChangeDraft,
    session: &Session,
    status: Option<&ProposalStatus>,
) -> Option<ApiError> {
    if let Some(ProposalStatus::Closed(closed)) = status {
        return Some(ApiError::new(ErrorCode::StaleConfiguration, describe_closure(*closed)));
    }
    let chain = session.get_reader().get_chain();
    let activation_round = session.get_next_round() + ACTIVATION_DELAY;
    let error = draft.check_applicable(chain.get_newest(), activation_round).err()?;
    let code = match error {
        ChangeError::StaleParent { .. } | ChangeError::StaleCommittee { .. } => {
            ErrorCode::StaleConfiguration
        }
        _ => ErrorCode::InvalidChange,
    };
    Some(ApiError::new(code, error.to_string()))
}

/// Returns the refusal of a `draft` that lacks a quorum.
pub fn find_shortfall(draft: &ChangeDraft, session: &Session) -> Option<ApiError> {
    let expected = get_quorum_size(session.get_reader().get_chain().get_newest().validators.len());
    let actual = draft.approvals.len();
    let message = ChangeError::TooFewApprovals { expected, actual }.to_string();
    (actual < expected).then(|| ApiError::new(ErrorCode::InsufficientApprovals, message))
}

pub fn describe_closure(ClosedProposal { round, is_applied, .. }: ClosedProposal) -> String {
    match is_applied {
        true => format!("the record of round {round} has already applied the change"),
        false => format!("the record of round {round} closed the proposal without applying it"),
    }
}
