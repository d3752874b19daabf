//! Registrars, recovery keys, freezes and proposals.

mod authority;
mod banks;
mod freezes;
mod properties;
mod proposals;
mod registrars;
mod snapshots;
mod succession;
mod version_5;

use std::sync::Arc;

use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{
    Body, ChangeError, Configuration, Edit, HeaderError, Outcome, Proposal, ProposalApprovals,
    PublicKey, Registrar, SecretKey, SignedProposal, Signer, Transaction,
};

use crate::support::{TestLedger, get_outcome};

const REGISTRAR_NAMES: [&str; 2] = ["north", "south"];

fn derive_registrar_key(index: usize) -> SecretKey {
    derive_key(1, "registrar", index)
}

fn derive_recovery_key(bank_index: usize) -> SecretKey {
    derive_key(1, "recovery", bank_index)
}

fn derive_new_key(index: usize) -> SecretKey {
    derive_key(1, "new", index)
}

fn derive_new_public_key(index: usize) -> PublicKey {
    derive_new_key(index).get_public_key()
}

/// Returns a ledger with 4 validators and 6 banks. Banks 0 to 2 are those of the registrar `north`, and
/// banks 3 and 4 those of `south`. The banks with an even id have a recovery key.
fn create_ledger() -> TestLedger {
    TestLedger::with_settings(4, 6, |settings| {
        for (index, name) in REGISTRAR_NAMES.into_iter().enumerate() {
            let public_key = derive_registrar_key(index).get_public_key();
            settings.registrars.push(Registrar::new(name.to_owned(), public_key));
        }
        for id in 0..6 {
            let bank = &mut settings.banks[id];
            bank.registrar = (id < 5).then(|| REGISTRAR_NAMES[id / 3].to_owned());
            bank.recovery_key = (id % 2 == 0).then(|| derive_recovery_key(id).get_public_key());
        }
    })
}

fn format_name(bank_index: usize) -> String {
    format!("bank-{bank_index}")
}

fn add_bank(bank_index: usize) -> Edit {
    let (name, public_key) = (format_name(bank_index), derive_new_public_key(bank_index));
    Edit::AddBank { name, public_key, delegate: None }
}

fn freeze_bank(bank_index: usize) -> Edit {
    Edit::FreezeBank { name: format_name(bank_index) }
}

fn rotate_key(bank_index: usize, key_index: usize) -> Edit {
    Edit::RotateBankKey {
        name: format_name(bank_index),
        public_key: derive_new_public_key(key_index),
    }
}

fn set_recovery_key(bank_index: usize, key_index: usize) -> Edit {
    let recovery_key = Some(derive_new_public_key(key_index));
    Edit::SetRecoveryKey { name: format_name(bank_index), recovery_key }
}

const fn describe_edited(applied_count: u32, skipped_count: u32) -> Outcome {
    Outcome::Edited { applied_count, skipped_count }
}

impl TestLedger {
    fn get_newest(&self) -> Arc<Configuration> {
        Arc::clone(self.state.get_newest_configuration())
    }

    fn sign_member_edits(&self, sender: &SecretKey, edits: Vec<Edit>) -> Transaction {
        self.sign_body(sender, Body::MemberEdits(edits.into()))
    }

    /// Returns why the open round refuses `transaction`, without the index of the edit.
    #[track_caller]
    fn find_refusal(&self, transaction: &Transaction) -> ChangeError {
        match self.check_admission(transaction) {
            Err(HeaderError::InvalidChange(ChangeError::InvalidEdit { cause, .. })) => *cause,
            Err(HeaderError::InvalidChange(error)) => error,
            result => panic!("the result is {result:?}, expected an invalid change"),
        }
    }

    fn create_proposal(&self, edits: Vec<Edit>) -> Proposal {
        Proposal::new(self.state.get_configuration(), self.get_open_round() + 20, edits.into())
    }

    /// Returns the transaction of operator 0, with the approvals of the first `count` operators.
    fn sign_proposal(&self, proposal: &Proposal, count: usize) -> Transaction {
        let operators = &self.consortium.validator_keys;
        let approvals =
            operators[..count].iter().map(|key| proposal.create_approval(key)).collect();
        let signed = SignedProposal { proposal: proposal.clone(), approvals };
        self.sign_body(&operators[0], Body::Proposal(Box::new(signed)))
    }

    fn sign_approval(&self, proposal: &Proposal, operator_index: usize) -> Transaction {
        let key = &self.consortium.validator_keys[operator_index];
        let (proposal_hash, approvals) =
            (proposal.compute_hash(), vec![proposal.create_approval(key)]);
        self.sign_body(key, Body::Approvals(ProposalApprovals { proposal_hash, approvals }))
    }

    /// Returns a proposal of `edits` with a quorum of approvals.
    fn sign_operator_edits(&self, edits: Vec<Edit>) -> Transaction {
        self.sign_proposal(&self.create_proposal(edits), self.get_committee().get_quorum_size())
    }

    /// Returns a proposal of `edits` with a quorum of approvals, and the two confirmations that a change
    /// of four validators needs.
    fn sign_validator_edits(&self, edits: Vec<Edit>) -> [Transaction; 3] {
        let proposal = self.create_proposal(edits.clone());
        let [first, second] = [0, 1].map(|index| self.sign_approval(&proposal, index));
        [self.sign_operator_edits(edits), first, second]
    }

    /// Finalizes the open round with `transactions`, and returns their outcomes.
    fn record_outcomes<const N: usize>(&mut self, transactions: [Transaction; N]) -> [Outcome; N] {
        let record = self.settle_round(&transactions).record;
        transactions.map(|transaction| get_outcome(&record, &transaction))
    }

    /// Records `transaction` and an empty round, so that its edits are in force in the open round.
    fn activate_edits(&mut self, transaction: Transaction) -> Outcome {
        let [outcome] = self.record_outcomes([transaction]);
        self.settle_round(&[]);
        outcome
    }
}
