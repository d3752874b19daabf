//! Which edits change a configuration's hash, and how a client follows them without the members.

use zkpot_ledger::testing::describe_validator;
use zkpot_ledger::{ChangeResult, Domain, Ed25519, RecordHeader, Settings, compute_hash};

use super::*;

#[test]
fn only_the_first_edit_of_the_members_changes_the_hash() {
    let mut ledger = create_ledger();
    let genesis = ledger.get_newest();
    assert_eq!(ledger.settle_round(&[]).record.header.membership, None);
    let (mut headers, mut summaries) = (Vec::new(), vec![genesis.summarize_members(); 2]);
    for index in 6..10 {
        let addition = ledger.sign_member_edits(&derive_registrar_key(0), vec![add_bank(index)]);
        headers.push(ledger.settle_round(&[addition]).record.header);
        summaries.push(ledger.get_newest().summarize_members());
    }
    let successor = headers[0].derive_successor(&genesis, &Ed25519).unwrap();
    assert_eq!(successor.with_members_of(&ledger.get_newest()).unwrap(), *ledger.get_newest());
    assert!(headers[1..].iter().all(|header| header.scheduled_configuration_hash.is_none()));
    for (index, header) in headers.iter().enumerate() {
        let membership = header.membership.as_ref().unwrap();
        assert_eq!(
            (membership.current, membership.scheduled),
            (summaries[index], summaries[index + 2])
        );
    }
    assert!(summaries[1..].windows(2).all(|pair| pair[0].hash != pair[1].hash));
}

/// Release 0.4.2 must compute the same hash, to record this change and report why it stops.
#[test]
fn the_configuration_that_activates_version_4_is_hashed_whole() {
    let mut ledger = TestLedger::with_settings(4, 2, |settings| settings.rules_version = 3);
    let edits = vec![Edit::SetRulesVersion(4), Edit::RemoveBank { name: format_name(0) }];
    let header = ledger.settle_round(&[ledger.sign_edits(edits)]).record.header;
    let settings = Settings::clone(&ledger.get_newest());
    assert_eq!((settings.committee_round, settings.banks[0].departure), (None, None));
    assert_eq!(
        header.scheduled_configuration_hash,
        Some(compute_hash(Domain::Configuration, &settings))
    );
    assert_eq!(
        (header.membership, ledger.settle_round(&[]).record.header.membership),
        (None, None)
    );
}

#[test]
fn a_change_survives_edits_of_the_members_unless_they_conflict() {
    let mut ledger = create_ledger();
    let key = derive_registrar_key(0);
    ledger.activate_edits(ledger.sign_member_edits(&key, vec![add_bank(6)]));
    let [conflicting, unrelated] =
        [7, 9].map(|index| ledger.approve_edits(vec![add_bank(index)], 3));
    let transactions =
        [ledger.sign_change(conflicting), ledger.sign_member_edits(&key, vec![add_bank(7)])];
    assert_eq!(ledger.record_outcomes(transactions)[0], Outcome::Change(ChangeResult::Superseded));
    let transactions =
        [ledger.sign_change(unrelated), ledger.sign_member_edits(&key, vec![add_bank(8)])];
    assert_eq!(ledger.record_outcomes(transactions)[0], Outcome::Change(ChangeResult::Applied));
    assert_eq!(ledger.get_newest().banks.len(), 10);
}

#[test]
fn validators_alone_cannot_make_a_client_accept_a_successor() {
    let mut ledger = create_ledger();
    ledger.activate_edits(ledger.sign_member_edits(&derive_registrar_key(0), vec![add_bank(6)]));
    let parent = ledger.get_newest().without_members();
    let edits = vec![
        Edit::AddValidator(describe_validator(4, &derive_new_key(0))),
        Edit::RemoveValidator { name: "validator-1".to_owned() },
        rotate_key(6, 1),
    ];
    let header = ledger.settle_round(&ledger.sign_validator_edits(edits)).record.header;
    let child = header.derive_successor(&parent, &Ed25519).unwrap();
    assert_eq!(child, ledger.get_newest().without_members());

    let derive = |parent: &Configuration, edit: &dyn Fn(&mut RecordHeader)| {
        let mut header = header.clone();
        edit(&mut header);
        header.derive_successor(parent, &Ed25519).unwrap_err()
    };
    let remove_approval = |header: &mut RecordHeader| {
        header.membership.as_mut().unwrap().applied_proposal.as_mut().unwrap().approvals.pop();
    };
    assert!(matches!(derive(&parent, &remove_approval), ChangeError::TooFewApprovals { .. }));
    assert_eq!(
        derive(&parent, &|header| header.membership = None),
        ChangeError::UnexplainedSuccessor(3)
    );
    let replace_hash =
        |header: &mut RecordHeader| header.scheduled_configuration_hash = Some([1; 32].into());
    assert_eq!(derive(&parent, &replace_hash), ChangeError::UnexplainedSuccessor(3));
    assert!(matches!(
        derive(&parent, &|header| header.round = 99),
        ChangeError::InvalidExpiry { .. }
    ));
    // The same validators as in `parent`, after a later change and its reversal.
    let settings =
        Settings { activation_round: 9, committee_round: Some(9), ..Settings::clone(&parent) };
    let later = Configuration::try_from(settings).unwrap();
    let replay = |header: &mut RecordHeader| {
        (header.round, header.configuration_hash) = (9, later.get_hash())
    };
    assert!(matches!(derive(&later, &replay), ChangeError::StaleCommittee { .. }));
}

#[test]
fn a_state_and_a_record_are_checked_against_their_members() {
    let mut ledger = create_ledger();
    let key = derive_registrar_key(0);
    ledger.activate_edits(ledger.sign_member_edits(&key, vec![add_bank(6)]));
    let outdated = ledger.get_newest();
    ledger.activate_edits(ledger.sign_member_edits(&key, vec![add_bank(7)]));
    let record = ledger.settle_round(&[]).record;
    assert_eq!(outdated.get_hash(), record.header.configuration_hash);
    assert!(outdated.check_record(&record).is_err());
    let mut encoding = borsh::to_vec(&ledger.state).unwrap();
    let offset = encoding.windows(6).position(|window| window == b"bank-7").unwrap();
    encoding[offset] = b't';
    let state: zkpot_ledger::LedgerState = borsh::from_slice(&encoding).unwrap();
    assert!(state.verify_commitment(&record.header).is_err());
}
