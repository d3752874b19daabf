//! Who may edit the configuration, what a freeze voids, and when a proposal applies.
//!
//! The configurations come from the replay. The rules here are written again from the specification.

use std::collections::{BTreeMap, BTreeSet};

use zkpot_ledger::{
    Approval, BankId, Body, ChangeResult, Configuration, Digest, Ed25519, Edit, Entry, Outcome,
    Proposal, ProposalResult, PublicKey, Record, Round, SignatureScheme,
};

use super::{Ledger, Violations};
use crate::Promise;

/// What the records so far say about one proposal.
#[derive(Default)]
struct ProposalFacts<'a> {
    proposal: Option<&'a Proposal>,
    /// The keys with a valid signature in any record.
    approvers: BTreeSet<PublicKey>,
    is_applied: bool,
}

pub(super) fn check_membership(ledger: &Ledger, violations: &mut Violations) {
    let (mut proposals, mut previous_frozen_ids) = (BTreeMap::new(), BTreeSet::new());
    // A record is checked against the configurations that precede it, so one past the replay counts.
    for (&round, record) in ledger.records.range(..=ledger.replayed_round + 1) {
        let mut report = |cause: String| {
            violations.add(Promise::Membership, format!("in round {round}, {cause}"))
        };
        let [current, parent, child] =
            [0, 1, 2].map(|offset| ledger.get_configuration(round + offset));
        let operator_edits = collect_operator_edits(record, parent, &mut proposals, &mut report);
        let frozen_ids = list_frozen_ids(record, parent, &operator_edits);
        for Entry { header, outcome } in &record.entries {
            let is_banks =
                header.get_submission().is_some() || header.body.get_registration().is_some();
            let is_frozen =
                |id: &BankId| frozen_ids.contains(id) || previous_frozen_ids.contains(id);
            let expected =
                current.find_bank_id(&header.sender).filter(|id| is_banks && is_frozen(id));
            let actual = if let Outcome::Frozen { bank } = outcome { Some(*bank) } else { None };
            if actual != expected {
                let id = header.compute_id();
                report(format!("{id:.16} is void for bank {actual:?}, expected {expected:?}"));
            }
        }
        if operator_edits.is_empty() {
            check_member_authority(record, parent, child, &mut report);
        }
        previous_frozen_ids = frozen_ids;
    }
}

/// Returns the edits of the changes and proposals that `record` applied.
fn collect_operator_edits<'a>(
    record: &'a Record,
    parent: &Configuration,
    proposals: &mut BTreeMap<Digest, ProposalFacts<'a>>,
    report: &mut impl FnMut(String),
) -> Vec<Edit> {
    let (mut edits, mut confirmations) = (Vec::new(), BTreeSet::new());
    let waiting_hash =
        record.header.get_applied_proposal().map(|signed| signed.proposal.compute_hash());
    let mut applied_hashes = BTreeSet::from_iter(waiting_hash);
    for Entry { header, outcome } in &record.entries {
        let (hash, proposal, approvals) = match &header.body {
            Body::Change(signed) if *outcome == Outcome::Change(ChangeResult::Applied) => {
                edits.extend(signed.change.edits.iter());
                continue;
            }
            Body::Proposal(signed) => {
                (signed.proposal.compute_hash(), Some(&signed.proposal), &signed.approvals)
            }
            Body::Approvals(body) => {
                let index = (parent.validators.iter()).position(|entry| {
                    [entry.public_key, entry.operator_key].contains(&header.sender)
                });
                confirmations.extend(index.map(|index| (body.proposal_hash, index)));
                (body.proposal_hash, None, &body.approvals)
            }
            _ => continue,
        };
        let facts = proposals.entry(hash).or_default();
        facts.proposal = facts.proposal.or(proposal);
        let is_valid = |approval: &&Approval| {
            Ed25519.is_valid(&hash, &approval.operator_key, &approval.signature)
        };
        facts
            .approvers
            .extend(approvals.iter().filter(is_valid).map(|approval| approval.operator_key));
        if *outcome == Outcome::Proposal(ProposalResult::Applied) {
            applied_hashes.insert(hash);
        }
    }
    // One that changes the operators also changes the quorum of those after it in the same record.
    let changes_operators = |edit: Edit| edit.depends_on_validators();
    let has_same_operators = applied_hashes.len() == 1
        || !record
            .header
            .get_applied_proposal()
            .is_some_and(|s| s.proposal.edits.iter().any(changes_operators));
    for hash in applied_hashes {
        let facts = proposals.entry(hash).or_default();
        let is_quorum_known = has_same_operators || waiting_hash == Some(hash);
        if let Some(cause) = facts.find_objection(record.header.round, parent, is_quorum_known) {
            report(format!("proposal {hash:.16} is applied, but {cause}"));
        }
        let count = confirmations.iter().filter(|(confirmed, _)| *confirmed == hash).count();
        if facts.proposal.is_some_and(Proposal::edits_validators)
            && count <= (parent.validators.len() - 1) / 3
        {
            report(format!("proposal {hash:.16} edits the validators with {count} confirmations"));
        }
        facts.is_applied = true;
        edits.extend(facts.proposal.iter().flat_map(|proposal| proposal.edits.iter()));
    }
    edits
}

impl ProposalFacts<'_> {
    fn find_objection(
        &self,
        round: Round,
        parent: &Configuration,
        is_quorum_known: bool,
    ) -> Option<&'static str> {
        let Some(proposal) = self.proposal else { return Some("no record has it") };
        let operators = parent.validators.iter().map(|validator| validator.operator_key);
        let approver_count = operators.filter(|key| self.approvers.contains(key)).count();
        let is_stale = proposal.committee_round != parent.get_committee_round()
            && proposal.depends_on_validators();
        let objections = [
            (self.is_applied, "an earlier record applied it"),
            (proposal.expiry_round < round, "it has expired"),
            (is_stale, "the validators have changed"),
            (
                is_quorum_known && 3 * approver_count <= 2 * parent.validators.len(),
                "no quorum approved it",
            ),
        ];
        objections.into_iter().find_map(|(is_met, cause)| is_met.then_some(cause))
    }
}

/// Returns the key whose authority a member's transaction needs.
fn find_editor(entry: &Entry, parent: &Configuration) -> Option<PublicKey> {
    match &entry.header.body {
        Body::MemberEdits(_) => Some(entry.header.sender),
        Body::Recovery(signed) => {
            let keys = (
                Some(signed.request.bank_key),
                Some(signed.recovery_key),
                signed.request.recovery_count,
            );
            let is_current = parent
                .banks
                .iter()
                .any(|bank| (bank.public_key, bank.recovery_key, bank.recovery_count) == keys);
            is_current.then_some(signed.recovery_key)
        }
        _ => None,
    }
}

fn is_registrar(configuration: &Configuration, name: Option<&String>, key: PublicKey) -> bool {
    let mut registrars = configuration.registrars.iter();
    registrars.any(|entry| Some(&entry.name) == name && entry.public_key == key && !entry.is_frozen)
}

/// Returns the banks that the operators, or a member with authority over them, freeze in `record`.
fn list_frozen_ids(
    record: &Record,
    parent: &Configuration,
    operator_edits: &[Edit],
) -> BTreeSet<BankId> {
    let member_edits = record.entries.iter().filter_map(|entry| {
        let (editor, edits) = (find_editor(entry, parent)?, entry.header.body.get_member_edits()?);
        Some(edits.iter().map(move |edit| (Some(editor), edit)))
    });
    let edits =
        member_edits.flatten().chain(operator_edits.iter().map(|edit| (None, edit.clone())));
    let mut ids = BTreeSet::new();
    for (editor, edit) in edits {
        let list_banks_of = |registrar: &String, first_id| {
            let banks = (0..).zip(&parent.banks).skip(first_id as usize);
            banks
                .filter(|(_, bank)| bank.registrar.as_ref() == Some(registrar))
                .map(|(id, _)| id)
                .collect()
        };
        let named_ids: Vec<BankId> = match &edit {
            Edit::FreezeBank { name } => parent.find_bank_by_name(name).into_iter().collect(),
            Edit::FreezeBanks { registrar } => list_banks_of(registrar, 0),
            Edit::DiscardBanks { registrar, first_id } => list_banks_of(registrar, *first_id),
            _ => continue,
        };
        ids.extend(named_ids.into_iter().filter(|id| {
            let bank = &parent.banks[*id as usize];
            editor.is_none_or(|key| {
                is_registrar(parent, bank.registrar.as_ref(), key)
                    || (bank.public_key.is_some()
                        && [bank.get_active_key(), bank.recovery_key].contains(&Some(key)))
            })
        }));
    }
    ids
}

/// Checks a record in which the operators applied nothing.
fn check_member_authority(
    record: &Record,
    parent: &Configuration,
    child: &Configuration,
    report: &mut impl FnMut(String),
) {
    let get_rules = |c: &Configuration| {
        (c.validators.clone(), c.reward_rule.clone(), c.model_limit, c.rules_version)
    };
    if get_rules(parent) != get_rules(child) {
        report("the rules change without the operators".to_owned());
    }
    let editors: BTreeSet<_> =
        record.entries.iter().filter_map(|entry| find_editor(entry, parent)).collect();
    for id in child.banks.list_changed_ids(&parent.banks) {
        let (old, new) = (parent.banks.get(id as usize), &child.banks[id as usize]);
        let has_sent = |key: Option<PublicKey>| key.is_some_and(|key| editors.contains(&key));
        let is_by_registrar =
            editors.iter().any(|key| is_registrar(parent, new.registrar.as_ref(), *key));
        let is_allowed = old.map_or(is_by_registrar, |old| {
            let is_only_frozen = zkpot_ledger::Bank { is_frozen: true, ..old.clone() } == *new;
            (&old.name, &old.registrar, &old.group) == (&new.name, &new.registrar, &new.group)
                && (is_by_registrar
                    || has_sent(old.recovery_key)
                    || (is_only_frozen && has_sent(old.public_key)))
        });
        if !is_allowed {
            report(format!("bank {id} changes without an edit by a key with that authority"));
        }
    }
}
