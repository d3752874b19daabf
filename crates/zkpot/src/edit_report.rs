//! The operators' and the members' edits in one record, as `ledger show` presents them.

use std::fmt;

use serde::Serialize;
use zkpot_ledger::{
    Approval, Body, ChangeResult, Configuration, Digest, Ed25519, Edit, EditList, Entry,
    MemberRole, Outcome, ProposalResult, RecordHeader, SignatureScheme, SignedProposal,
    TransactionId,
};

use crate::format::describe_edit;

#[derive(Serialize)]
pub struct EditReport {
    changes: Vec<ChangeRow>,
    member_edits: Vec<MemberEditRow>,
}

/// A change, a proposal, approvals or a retraction.
#[derive(Serialize)]
struct ChangeRow {
    /// `None` for a proposal that had its quorum in an earlier round.
    submission_id: Option<TransactionId>,
    change_hash: Digest,
    result: RowResult,
    /// Empty if the record has only the hash.
    edits: Vec<Edit>,
    /// The validators whose operators' approvals the record has.
    approvers: Vec<String>,
}

#[derive(Clone, Copy, Serialize)]
#[serde(untagged)]
enum RowResult {
    Change(ChangeResult),
    Proposal(ProposalResult),
}

/// The edits of a registrar, a recovery key or a bank's key.
#[derive(Serialize)]
struct MemberEditRow {
    submission_id: TransactionId,
    /// The role of the key whose authority they have.
    role: &'static str,
    /// The name of that registrar or bank.
    editor: String,
    applied_count: u32,
    skipped_count: u32,
    edits: Vec<Edit>,
}

impl EditReport {
    pub fn new(configuration: &Configuration, header: &RecordHeader, entries: &[Entry]) -> Self {
        let applied = header.membership.as_ref().and_then(|m| m.applied_proposal.as_ref());
        let mut changes = Vec::from_iter(
            entries.iter().filter_map(|entry| ChangeRow::from_entry(configuration, entry)),
        );
        // The header has the edits and all approvals of a proposal that changes the rules.
        if let Some(SignedProposal { proposal, approvals }) = applied {
            let hash = proposal.compute_hash();
            let result = RowResult::Proposal(ProposalResult::Applied);
            let row = ChangeRow::new(configuration, hash, result, Some(&proposal.edits), approvals);
            match changes.iter_mut().find(|other| other.change_hash == hash) {
                Some(first) => *first = ChangeRow { submission_id: first.submission_id, ..row },
                None => changes.push(row),
            }
        }
        let member_edits =
            entries.iter().filter_map(|entry| MemberEditRow::from_entry(configuration, entry));
        Self { changes, member_edits: member_edits.collect() }
    }
}

impl ChangeRow {
    fn new(
        configuration: &Configuration,
        change_hash: Digest,
        result: RowResult,
        edits: Option<&EditList>,
        approvals: &[Approval],
    ) -> Self {
        let approvers = list_approvers(configuration, &change_hash, approvals);
        let edits = edits.into_iter().flat_map(EditList::iter).collect();
        Self { submission_id: None, change_hash, result, edits, approvers }
    }

    fn from_entry(
        configuration: &Configuration,
        Entry { header, outcome }: &Entry,
    ) -> Option<Self> {
        let result = match *outcome {
            Outcome::Change(result) => RowResult::Change(result),
            Outcome::Proposal(result) => RowResult::Proposal(result),
            _ => return None,
        };
        let (hash, edits, approvals) = match &header.body {
            Body::Change(body) => {
                (body.change.compute_hash(), Some(&body.change.edits), &body.approvals[..])
            }
            Body::Proposal(body) => {
                (body.proposal.compute_hash(), Some(&body.proposal.edits), &body.approvals[..])
            }
            Body::Approvals(body) => (body.proposal_hash, None, &body.approvals[..]),
            Body::Retraction { proposal_hash } => (*proposal_hash, None, &[][..]),
            _ => return None,
        };
        let row = Self::new(configuration, hash, result, edits, approvals);
        Some(Self { submission_id: Some(header.compute_id()), ..row })
    }
}

impl MemberEditRow {
    fn from_entry(
        configuration: &Configuration,
        Entry { header, outcome }: &Entry,
    ) -> Option<Self> {
        let Outcome::Edited { applied_count, skipped_count } = *outcome else { return None };
        let key = if let Body::Recovery(signed) = &header.body {
            signed.recovery_key
        } else {
            header.sender
        };
        let role = configuration.find_role(&key)?;
        let editor = match &role {
            MemberRole::Registrar(name) => name,
            MemberRole::RecoveryKey(id) | MemberRole::BankKey(id) => {
                &configuration.banks[*id as usize].name
            }
        };
        Some(Self {
            submission_id: header.compute_id(),
            role: role.get_name(),
            editor: editor.clone(),
            applied_count,
            skipped_count,
            edits: header.body.get_member_edits()?.iter().collect(),
        })
    }
}

/// Returns the validators whose operators have signed `change_hash` in `approvals`.
pub fn list_approvers(
    configuration: &Configuration,
    change_hash: &Digest,
    approvals: &[Approval],
) -> Vec<String> {
    let has_approved = |key| {
        let approval = approvals.iter().find(|approval| approval.operator_key == key);
        approval.is_some_and(|approval| Ed25519.is_valid(change_hash, &key, &approval.signature))
    };
    (configuration.validators.iter())
        .filter(|validator| has_approved(validator.operator_key))
        .map(|validator| validator.name.clone())
        .collect()
}

/// The text of one row.
pub struct EditDescription<'a> {
    pub title: String,
    pub edits: &'a [Edit],
    /// Names the approvers, if the row has any.
    pub approval_text: Option<String>,
}

impl EditReport {
    pub fn describe_rows(&self) -> impl Iterator<Item = EditDescription<'_>> {
        let changes = self.changes.iter().map(|row| EditDescription {
            title: match row.result {
                RowResult::Change(result) => format!("Change {}: {result:?}", row.change_hash),
                RowResult::Proposal(result) => format!("Change {}: {result:?}", row.change_hash),
            },
            edits: &row.edits,
            approval_text: (!row.approvers.is_empty())
                .then(|| format!("Approved by the operators of {}", row.approvers.join(", "))),
        });
        let member_edits = self.member_edits.iter().map(|row| {
            let MemberEditRow { role, editor, applied_count, skipped_count, edits, .. } = row;
            let counts = format!("{applied_count} applied, {skipped_count} skipped");
            let title = format!("Edits by {editor:?} ({role}): {counts}");
            EditDescription { title, edits, approval_text: None }
        });
        changes.chain(member_edits)
    }
}

impl fmt::Display for EditReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for EditDescription { title, edits, approval_text } in self.describe_rows() {
            writeln!(formatter, "{title}")?;
            for (number, edit) in (1..).zip(edits) {
                writeln!(formatter, "  {number}. {}", describe_edit(edit))?;
            }
            approval_text.iter().try_for_each(|text| writeln!(formatter, "  {text}"))?;
        }
        Ok(())
    }
}
