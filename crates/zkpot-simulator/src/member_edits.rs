//! The transactions of a simulated registrar, of recovery keys and of operators' proposals.

use bytes::Bytes;
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{
    Body, Configuration, Edit, Proposal, ProposalApprovals, PublicKey, Registrar, Round, Settings,
    SignedProposal, Signer, Transaction,
};

use crate::Membership;
use crate::consortium::{BANK_COUNT, build_edits};
use crate::crypto::PlainSigner;

const REGISTRAR_NAME: &str = "registrar";
/// It is the same in every round, so that an approval names the proposal of an earlier round.
const EXPIRY_ROUND: Round = 1_000;

/// A transaction that needs [`Setup::has_registrar`](crate::Setup::has_registrar).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MemberEdit {
    /// The registrar adds the bank with this number.
    AddBank(usize),
    /// The bank's recovery key freezes its key, and replaces it with one that depends on the round.
    ReplaceStolenKey,
    /// The registrar does the same for the first eight banks.
    ReplaceAllKeys,
    /// An operator proposes the edits, with one approval too few.
    Propose(Vec<Membership>),
    /// The operator with this index from the end approves, and so confirms, that proposal.
    Approve(Vec<Membership>, usize),
}

fn derive_public_key(role: &str, index: usize) -> PublicKey {
    derive_key(0, role, index).get_public_key()
}

/// Gives the first eight banks a registrar and recovery keys.
pub(crate) fn appoint_registrar(settings: &mut Settings) {
    let public_key = derive_public_key(REGISTRAR_NAME, 0);
    settings.registrars.push(Registrar::new(REGISTRAR_NAME.to_owned(), public_key));
    for id in 0..BANK_COUNT {
        let bank = &mut settings.banks[id];
        bank.registrar = Some(REGISTRAR_NAME.to_owned());
        bank.recovery_key = Some(derive_public_key("recovery", id));
    }
}

impl MemberEdit {
    /// Signs the transaction for a sender that believes `configuration` to be in force.
    pub(crate) fn build_transaction(
        &self,
        bank: usize,
        round: Round,
        configuration: &Configuration,
    ) -> Transaction {
        let registrar_key = derive_public_key(REGISTRAR_NAME, 0);
        let get_name = |id: usize| configuration.banks[id].name.clone();
        let rotate_key = |sender: &str, id: usize| {
            let public_key = derive_public_key(&format!("{sender}/{round}"), id);
            Edit::RotateBankKey { name: get_name(id), public_key }
        };
        let build_proposal =
            |edits| Proposal::new(configuration, EXPIRY_ROUND, build_edits(configuration, edits));
        let mut operators = configuration.validators.iter().map(|v| PlainSigner(v.operator_key));
        let (sender, body) = match self {
            Self::AddBank(number) => {
                let (name, public_key) =
                    (format!("added-{number}"), derive_public_key("added", *number));
                let edits = vec![Edit::AddBank { name, public_key, delegate: None }];
                (registrar_key, Body::MemberEdits(edits.into()))
            }
            Self::ReplaceStolenKey => {
                let edits =
                    vec![Edit::FreezeBank { name: get_name(bank) }, rotate_key("recovery", bank)];
                (derive_public_key("recovery", bank), Body::MemberEdits(edits.into()))
            }
            Self::ReplaceAllKeys => {
                let freeze = Edit::FreezeBanks { registrar: REGISTRAR_NAME.to_owned() };
                let rotations = (0..BANK_COUNT).map(|id| rotate_key(REGISTRAR_NAME, id));
                (registrar_key, Body::MemberEdits(rotations.chain([freeze]).collect()))
            }
            Self::Propose(edits) => {
                let proposal = build_proposal(edits);
                let approvers = operators.take(configuration.get_quorum_size() - 1);
                let approvals = approvers.map(|key| proposal.create_approval(&key)).collect();
                let body = Body::Proposal(Box::new(SignedProposal { proposal, approvals }));
                (configuration.validators[0].operator_key, body)
            }
            Self::Approve(edits, index) => {
                let key = operators.nth_back(index % configuration.validators.len());
                let (proposal, key) = (build_proposal(edits), key.expect("there is a validator"));
                let (proposal_hash, approvals) =
                    (proposal.compute_hash(), vec![proposal.create_approval(&key)]);
                (key.0, Body::Approvals(ProposalApprovals { proposal_hash, approvals }))
            }
        };
        Transaction::sign(&PlainSigner(sender), configuration.chain_id, round, body, Bytes::new())
    }
}
