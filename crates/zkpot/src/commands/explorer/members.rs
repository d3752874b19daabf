//! The banks, the registrars and the open proposals, as the page presents them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use serde::Serialize;
use zkpot_client::ReadError;
use zkpot_ledger::{
    Bank, BankId, Configuration, Digest, Edit, OpenProposal, Registrar, Round, get_quorum_size,
};

use super::membership::Member;
use crate::commands::change::fetch_open_proposals;
use crate::edit_report::list_approvers;
use crate::format::describe_edit;

/// A page that was hidden for more edits than this gets all names again.
const SERVED_VERSION_COUNT: usize = 16;
/// A transaction can have thousands.
const MAX_SHOWN_EDIT_COUNT: usize = 10;

/// The names that differ from those of an earlier answer.
#[derive(Serialize)]
pub struct BankNames {
    /// Identifies this answer.
    members_hash: Digest,
    names: BTreeMap<BankId, String>,
}

/// The members that pages have the names of, newest first.
#[derive(Default)]
pub struct ServedMembers(Mutex<VecDeque<Arc<Configuration>>>);

impl ServedMembers {
    pub fn list_names(&self, newest: &Arc<Configuration>, known_hash: Option<Digest>) -> BankNames {
        let mut served = self.0.lock().expect("the lock is never held across a panic");
        let base = served.iter().find(|base| Some(base.compute_content_hash()) == known_hash);
        let delta = base.map_or_else(|| newest.list_members(), |b| newest.compute_members_delta(b));
        let is_renamed = |id: BankId, name: &str| {
            base.and_then(|base| base.banks.get(id as usize)).is_none_or(|bank| bank.name != name)
        };
        let banks = delta.banks.into_iter().filter(|entry| is_renamed(entry.id, &entry.bank.name));
        let names = banks.map(|entry| (entry.id, entry.bank.name)).collect();
        if served.front() != Some(newest) {
            served.push_front(Arc::clone(newest));
            served.truncate(SERVED_VERSION_COUNT);
        }
        BankNames { members_hash: newest.compute_content_hash(), names }
    }
}

/// A bank's newest entry, with the group that counts for its rewards.
pub fn describe_bank(configuration: &Configuration, bank_id: BankId) -> Option<Bank> {
    let group = configuration.get_group(bank_id).map(str::to_owned);
    Some(Bank { group, ..configuration.banks.get(bank_id as usize)?.clone() })
}

/// The first few edits of a list.
#[derive(Serialize)]
pub struct EditSummary {
    title: String,
    edit_count: usize,
    descriptions: Vec<String>,
}

impl EditSummary {
    pub fn new(title: String, edits: &[Edit]) -> Self {
        let descriptions = edits.iter().take(MAX_SHOWN_EDIT_COUNT).map(describe_edit).collect();
        Self { title, edit_count: edits.len(), descriptions }
    }
}

#[derive(Serialize)]
pub struct Governance {
    registrars: Vec<RegistrarRow>,
    required_approval_count: usize,
    proposals: Vec<ProposalRow>,
}

#[derive(Serialize)]
struct RegistrarRow {
    #[serde(flatten)]
    registrar: Registrar,
    member_count: usize,
    /// The members whose key is frozen.
    frozen_count: usize,
}

#[derive(Serialize)]
struct ProposalRow {
    expiry_round: Round,
    approvers: Vec<String>,
    /// Its title is the proposal's hash.
    edits: EditSummary,
}

impl Governance {
    pub async fn fetch(member: &Member) -> Result<Self, ReadError> {
        let session = &member.get_session();
        let mut open = match session.get_reader().get_chain().get_newest().has_version_4_rules() {
            true => fetch_open_proposals(session).await?,
            false => Vec::new(),
        };
        member.follow_members().await;
        open.sort_by_key(|open| open.signed.proposal.expiry_round);
        let chain = session.get_reader().get_chain();
        let newest = chain.get_newest();
        let mut counts = BTreeMap::<&str, (usize, usize)>::new();
        for bank in newest.banks.iter().filter(|bank| bank.public_key.is_some()) {
            if let Some(registrar) = &bank.registrar {
                let (member_count, frozen_count) = counts.entry(registrar).or_default();
                *member_count += 1;
                *frozen_count += usize::from(bank.is_frozen);
            }
        }
        let describe_registrar = |registrar: &Registrar| {
            let (member_count, frozen_count) =
                counts.get(&*registrar.name).copied().unwrap_or_default();
            RegistrarRow { registrar: registrar.clone(), member_count, frozen_count }
        };
        let describe_proposal = |OpenProposal { signed, .. }: &OpenProposal| ProposalRow {
            expiry_round: signed.proposal.expiry_round,
            approvers: list_approvers(newest, &signed.proposal.compute_hash(), &signed.approvals),
            edits: EditSummary::new(
                signed.proposal.compute_hash().to_string(),
                &Vec::from_iter(signed.proposal.edits.iter()),
            ),
        };
        Ok(Self {
            registrars: newest.registrars.iter().map(describe_registrar).collect(),
            required_approval_count: get_quorum_size(newest.validators.len()),
            proposals: open.iter().map(describe_proposal).collect(),
        })
    }
}
