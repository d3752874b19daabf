//! The proposal that undoes a stolen registrar key's edits.

use std::sync::Arc;

use zkpot_governance::{RegistrarHistory, RegistrarRepair};
use zkpot_ledger::testing::{TestConsortium, derive_key};
use zkpot_ledger::{
    Banks, Body, Configuration, Edit, Header, LedgerState, Proposal, PublicKey, Registrar,
    SignedProposal, Signer,
};

const REGISTRAR: &str = "office";
const REGISTRAR_KEY: usize = 0;
/// Bank i has the recovery key with this index plus i.
const FIRST_RECOVERY_KEY: usize = 10;
const THIEF_KEY: usize = 20;
const NEW_KEY: usize = 30;

fn create_key(index: usize) -> PublicKey {
    derive_key(1, "other", index).get_public_key()
}

fn format_name(id: usize) -> String {
    format!("bank-{id}")
}

fn rotate_key(id: usize, public_key: PublicKey) -> Edit {
    Edit::RotateBankKey { name: format_name(id), public_key }
}

fn set_recovery_key(id: usize, key_index: usize) -> Edit {
    Edit::SetRecoveryKey { name: format_name(id), recovery_key: Some(create_key(key_index)) }
}

fn freeze_bank(id: usize) -> Edit {
    Edit::FreezeBank { name: format_name(id) }
}

fn set_registrar(id: usize, registrar: Option<&str>) -> Edit {
    Edit::SetRegistrar { name: format_name(id), registrar: registrar.map(str::to_owned) }
}

fn enroll_bank(id: usize) -> Edit {
    let (name, public_key) = (format_name(id), create_key(100 + id));
    let (delegate, recovery_key, group) = Default::default();
    let registrar = Some(REGISTRAR.to_owned());
    Edit::EnrollBank { name, public_key, delegate, recovery_key, group, registrar }
}

/// Three banks with recovery keys, of which the first two have the registrar.
struct Ledger {
    consortium: TestConsortium,
    state: LedgerState,
    history: RegistrarHistory,
    original_banks: Banks,
}

impl Ledger {
    fn new(rules_version: u32) -> Self {
        let mut consortium = TestConsortium::new(1, 1, 3);
        let settings = &mut consortium.settings;
        settings.rules_version = rules_version;
        settings.registrars = vec![Registrar::new(REGISTRAR.into(), create_key(REGISTRAR_KEY))];
        for id in 0..3 {
            settings.banks[id].registrar = (id < 2).then(|| REGISTRAR.into());
            settings.banks[id].recovery_key = Some(create_key(FIRST_RECOVERY_KEY + id));
        }
        let genesis = consortium.build_genesis();
        let history = RegistrarHistory::new(REGISTRAR, 1, Arc::clone(&genesis));
        let original_banks = genesis.banks.clone();
        Self { consortium, state: LedgerState::from_genesis(genesis), history, original_banks }
    }

    fn get_newest(&self) -> Arc<Configuration> {
        Arc::clone(self.state.get_newest_configuration())
    }

    fn get_original_key(&self, id: usize) -> PublicKey {
        self.original_banks[id].public_key.unwrap()
    }

    /// Records `bodies`, each with its sender, and then an empty round.
    fn record_bodies(&mut self, bodies: Vec<(PublicKey, Body)>) {
        let (chain_id, round) = (self.get_newest().chain_id, self.state.get_round() + 1);
        let headers =
            bodies.into_iter().map(|(sender, body)| Header { chain_id, round, sender, body });
        for headers in [Vec::from_iter(headers), Vec::new()] {
            let (record, state) = self.state.build_record(&headers).unwrap();
            self.state = state;
            self.history.add_record(&record, self.get_newest());
        }
    }

    fn send_edits(&mut self, key_index: usize, edits: Vec<Edit>) {
        self.record_bodies(vec![(create_key(key_index), Body::MemberEdits(edits.into()))]);
    }

    fn approve_edits(&mut self, edits: Vec<Edit>) {
        let operator = &self.consortium.validator_keys[0];
        let proposal = Proposal::new(&self.get_newest(), 999, edits.into());
        let approvals = vec![proposal.create_approval(operator)];
        let body = Body::Proposal(SignedProposal { proposal, approvals }.into());
        self.record_bodies(vec![(operator.get_public_key(), body)]);
    }

    fn freeze_registrar(&mut self) {
        let freeze = Edit::FreezeBanks { registrar: REGISTRAR.into() };
        self.send_edits(
            REGISTRAR_KEY,
            vec![freeze, Edit::FreezeRegistrar { name: REGISTRAR.into() }],
        );
    }

    fn propose_repair(&self) -> RegistrarRepair {
        RegistrarRepair::new(&self.history, create_key(99), self.state.get_round() + 3).unwrap()
    }

    fn apply_repair(&mut self, repair: &RegistrarRepair) -> Banks {
        self.approve_edits(repair.change.edits.clone().into());
        assert_eq!(self.get_newest().registrars[0].public_key, create_key(99), "the repair failed");
        self.get_newest().banks.clone()
    }

    /// Freezes the registrar, and returns the banks after a repair that has no warning.
    fn repair_registrar(&mut self) -> Banks {
        self.freeze_registrar();
        let repair = self.propose_repair();
        assert_eq!((repair.removed_names.len(), repair.skipped_names.len()), (0, 0), "{repair:?}");
        self.apply_repair(&repair)
    }
}

fn create_ledgers() -> [Ledger; 2] {
    [4, 5].map(Ledger::new)
}

#[test]
fn a_key_that_the_thiefs_recovery_key_sets_after_the_proposal_is_replaced() {
    for (is_frozen, is_rotated_back) in [(false, false), (true, false), (true, true)] {
        for mut ledger in create_ledgers() {
            ledger.send_edits(REGISTRAR_KEY, vec![set_recovery_key(0, THIEF_KEY)]);
            ledger.send_edits(THIEF_KEY, vec![rotate_key(0, create_key(THIEF_KEY + 1))]);
            if is_frozen {
                ledger.freeze_registrar();
            }
            let repair = ledger.propose_repair();
            let key =
                if is_rotated_back { ledger.get_original_key(0) } else { create_key(NEW_KEY) };
            ledger.send_edits(THIEF_KEY, vec![rotate_key(0, key)]);
            assert_eq!(ledger.apply_repair(&repair), ledger.original_banks);
        }
    }
}

#[test]
fn a_key_that_the_thiefs_recovery_key_first_replaces_after_the_proposal_returns() {
    for is_frozen in [false, true] {
        for mut ledger in create_ledgers() {
            ledger.send_edits(REGISTRAR_KEY, vec![set_recovery_key(0, THIEF_KEY)]);
            if is_frozen {
                ledger.freeze_registrar();
            }
            let repair = ledger.propose_repair();
            ledger.send_edits(THIEF_KEY, vec![rotate_key(0, create_key(NEW_KEY))]);
            assert_eq!(ledger.apply_repair(&repair), ledger.original_banks);
        }
    }
}

#[test]
fn swapped_keys_return_to_their_banks() {
    for mut ledger in create_ledgers() {
        let [first, second] = [0, 1].map(|id| ledger.get_original_key(id));
        let edits =
            vec![rotate_key(0, create_key(THIEF_KEY)), rotate_key(1, first), rotate_key(0, second)];
        ledger.send_edits(REGISTRAR_KEY, edits);
        assert_eq!(ledger.repair_registrar(), ledger.original_banks);
    }
}

#[test]
fn a_key_that_another_member_has_claimed_returns_to_its_bank() {
    for (rules_version, claimant) in [(4, 1), (4, 2), (5, 1), (5, 2)] {
        let mut ledger = Ledger::new(rules_version);
        ledger.send_edits(REGISTRAR_KEY, vec![rotate_key(0, create_key(THIEF_KEY))]);
        let claim = rotate_key(claimant, ledger.get_original_key(0));
        ledger.send_edits(FIRST_RECOVERY_KEY + claimant, vec![claim]);
        let repair = ledger.propose_repair();
        assert_eq!(repair.removed_names.len(), 0, "{repair:?}");
        let banks = ledger.apply_repair(&repair);
        assert_eq!((&banks[0], banks[claimant].public_key), (&ledger.original_banks[0], None));
    }
}

#[test]
fn a_bank_whose_key_has_another_role_is_named_and_keeps_its_registrar() {
    let mut ledger = Ledger::new(5);
    ledger.send_edits(REGISTRAR_KEY, vec![rotate_key(0, create_key(THIEF_KEY))]);
    let registrar = Registrar::new("second".into(), ledger.get_original_key(0));
    ledger.approve_edits(vec![Edit::AddRegistrar(registrar)]);
    let repair = ledger.propose_repair();
    assert_eq!(repair.removed_names, ["bank-0"]);
    let bank = &ledger.apply_repair(&repair)[0];
    assert_eq!((bank.public_key, bank.registrar.as_deref()), (None, Some(REGISTRAR)));
}

#[test]
fn banks_that_were_handed_to_the_registrar_or_taken_from_it_get_their_keys_back() {
    for mut ledger in create_ledgers() {
        ledger.approve_edits(vec![set_registrar(2, Some(REGISTRAR))]);
        for id in [1, 2] {
            let edits = vec![
                rotate_key(id, create_key(THIEF_KEY + id)),
                set_recovery_key(id, NEW_KEY + id),
            ];
            ledger.send_edits(REGISTRAR_KEY, edits);
        }
        ledger.approve_edits(vec![set_registrar(1, None)]);
        let mut expected = ledger.original_banks.clone();
        (expected[1].registrar, expected[2].registrar) = (None, Some(REGISTRAR.into()));
        assert_eq!(ledger.repair_registrar(), expected);
    }
}

#[test]
fn a_banks_own_new_key_stays_even_if_the_thief_sets_it_too_or_the_registrar_is_frozen() {
    for mut ledger in create_ledgers() {
        let edits = vec![freeze_bank(0), rotate_key(0, create_key(NEW_KEY))];
        let senders = [FIRST_RECOVERY_KEY, REGISTRAR_KEY].map(create_key);
        ledger.record_bodies(
            senders.map(|key| (key, Body::MemberEdits(edits.clone().into()))).into(),
        );
        ledger.freeze_registrar();
        ledger.send_edits(FIRST_RECOVERY_KEY + 1, vec![rotate_key(1, create_key(NEW_KEY + 1))]);
        let banks = ledger.apply_repair(&ledger.propose_repair());
        let expected = [0, 1].map(|id| Some(create_key(NEW_KEY + id)));
        assert_eq!([0, 1].map(|id| banks[id].get_active_key()), expected);
    }
}

#[test]
fn the_freezes_of_a_bank_and_of_the_operators_stay_and_keep_their_keys() {
    for mut ledger in create_ledgers() {
        ledger.send_edits(FIRST_RECOVERY_KEY, vec![freeze_bank(0)]);
        ledger.send_edits(REGISTRAR_KEY, vec![rotate_key(0, create_key(THIEF_KEY))]);
        ledger.freeze_registrar();
        // The bank is frozen already, so no configuration shows this edit.
        ledger.approve_edits(vec![freeze_bank(1)]);
        let mut expected = ledger.original_banks.clone();
        (0..2).for_each(|id| expected[id].is_frozen = true);
        assert_eq!(ledger.apply_repair(&ledger.propose_repair()), expected);
    }
}

#[test]
fn only_the_banks_that_the_registrar_has_added_are_discarded() {
    for mut ledger in create_ledgers() {
        ledger.send_edits(REGISTRAR_KEY, vec![enroll_bank(3)]);
        ledger.approve_edits(vec![enroll_bank(4)]);
        let expected = ledger.get_newest().banks[4].clone();
        let edits = vec![enroll_bank(5), enroll_bank(6), rotate_key(4, create_key(THIEF_KEY))];
        ledger.send_edits(REGISTRAR_KEY, edits);
        ledger.approve_edits(vec![set_registrar(6, None)]);
        let repair = ledger.propose_repair();
        assert_eq!(repair.skipped_names, ["bank-6"]);
        ledger.send_edits(REGISTRAR_KEY, vec![enroll_bank(7)]);
        let banks = ledger.apply_repair(&repair);
        assert_eq!(banks[4], expected);
        assert_eq!([3, 5, 6, 7].map(|id| banks[id].is_discarded()), [true, true, false, true]);
    }
}

#[test]
fn a_look_alike_of_a_discarded_name_blocks_no_repair() {
    let mut ledger = Ledger::new(5);
    ledger.send_edits(REGISTRAR_KEY, vec![enroll_bank(3)]);
    let (name, public_key) = ("\u{ff03}3".to_owned(), create_key(NEW_KEY));
    ledger.approve_edits(vec![Edit::AddBank { name, public_key, delegate: None }]);
    assert!(ledger.repair_registrar()[3].is_discarded());
}

#[test]
fn a_skipped_edit_of_another_banks_key_makes_no_edit_of_the_thief_trusted() {
    for mut ledger in create_ledgers() {
        let (name, public_key) = (format_name(3), create_key(THIEF_KEY));
        ledger.send_edits(REGISTRAR_KEY, vec![Edit::AddBank { name, public_key, delegate: None }]);
        let edits = vec![rotate_key(0, create_key(THIEF_KEY + 1))];
        let senders = [THIEF_KEY, REGISTRAR_KEY].map(create_key);
        ledger.record_bodies(
            senders.map(|key| (key, Body::MemberEdits(edits.clone().into()))).into(),
        );
        assert_eq!(ledger.repair_registrar()[0], ledger.original_banks[0]);
    }
}

#[test]
fn a_bank_that_a_proposal_evicts_for_the_thiefs_claim_gets_its_keys_back() {
    for claim in [rotate_key(0, create_key(103)), set_recovery_key(0, 103)] {
        for mut ledger in create_ledgers() {
            ledger.send_edits(REGISTRAR_KEY, vec![claim.clone()]);
            ledger.approve_edits(vec![enroll_bank(3)]);
            let banks = ledger.repair_registrar();
            assert_eq!(banks[0], ledger.original_banks[0]);
            assert_eq!(banks[3].get_active_key(), Some(create_key(103)));
        }
    }
}

#[test]
fn a_freeze_that_outlasts_a_rotation_to_the_same_key_stays() {
    for mut ledger in create_ledgers() {
        ledger.send_edits(FIRST_RECOVERY_KEY, vec![freeze_bank(0)]);
        ledger.approve_edits(vec![rotate_key(0, ledger.get_original_key(0))]);
        assert!(ledger.repair_registrar()[0].is_frozen);
    }
}

/// The records cannot tell the registrar's own edits from those of its thief.
#[test]
#[should_panic(expected = "the replaced key is active again")]
fn a_stolen_key_that_the_registrar_has_replaced_stays_inactive() {
    let mut ledger = Ledger::new(5);
    ledger.send_edits(REGISTRAR_KEY, vec![freeze_bank(0), rotate_key(0, create_key(NEW_KEY))]);
    let key = ledger.repair_registrar()[0].get_active_key();
    assert_ne!(key, Some(ledger.get_original_key(0)), "the replaced key is active again");
}

#[test]
#[should_panic(expected = "the operators' bank is discarded")]
fn a_bank_that_operators_add_while_the_repair_is_open_stays() {
    let mut ledger = Ledger::new(5);
    ledger.send_edits(REGISTRAR_KEY, vec![enroll_bank(3)]);
    ledger.freeze_registrar();
    let repair = ledger.propose_repair();
    ledger.approve_edits(vec![enroll_bank(4)]);
    assert!(!ledger.apply_repair(&repair)[4].is_discarded(), "the operators' bank is discarded");
}

#[test]
fn the_first_key_of_a_registrar_is_suspect_although_it_is_newer_than_the_history() {
    let mut ledger = Ledger::new(5);
    ledger.history = RegistrarHistory::new("second", 1, ledger.get_newest());
    ledger.history.trust_new_key(create_key(NEW_KEY));
    let registrar = Registrar::new("second".into(), create_key(NEW_KEY));
    ledger.approve_edits(vec![Edit::AddRegistrar(registrar), set_registrar(2, Some("second"))]);
    ledger.send_edits(NEW_KEY, vec![rotate_key(2, create_key(THIEF_KEY))]);
    ledger.approve_edits(ledger.propose_repair().change.edits.into());
    assert_eq!(ledger.get_newest().banks[2].public_key, Some(ledger.get_original_key(2)));
}
