//! What a client verifies: receipts, records, inclusion proofs and configuration transitions.

use zkpot_ledger::claims::Ack;
use zkpot_ledger::testing::{derive_key, describe_validator};
use zkpot_ledger::{
    CertificateError, ChainError, Change, Committee, ConfigurationChain, ConfigurationTransition,
    Digest, Ed25519, Edit, FinalRecord, InclusionProof, Outcome, Receipt, Round, TransactionId,
};

use crate::support::TestLedger;

fn create_chain(ledger: &TestLedger) -> ConfigurationChain {
    ConfigurationChain::new(ledger.consortium.build_genesis(), &Ed25519)
}

fn settle_entries(entry_count: usize) -> (ConfigurationChain, FinalRecord) {
    let mut ledger = TestLedger::new(4, entry_count);
    let transactions: Vec<_> =
        (0..entry_count).map(|bank| ledger.sign_submission(bank, 9)).collect();
    (create_chain(&ledger), ledger.settle_round(&transactions))
}

/// Replaces the keys of all validators from round 3 on, and settles rounds 1 and 2.
fn replace_validators(ledger: &mut TestLedger) -> ConfigurationTransition {
    let keys: Vec<_> = (0..4).map(|index| derive_key(2, "validator", index)).collect();
    let validators = keys.iter().enumerate().map(|(index, key)| describe_validator(index, key));
    let change = ledger.sign_edits(validators.map(Edit::ReplaceValidator).collect());
    let final_header = ledger.settle_round(&[change]).to_final_header();
    ledger.settle_round(&[]);
    ledger.consortium.validator_keys.extend(keys);
    ConfigurationTransition {
        final_header,
        configuration: ledger.state.get_configuration().clone(),
    }
}

#[test]
fn a_receipt_covers_its_header() {
    let ledger = TestLedger::new(4, 1);
    let header = ledger.sign_submission(0, 50).signed_header.header;
    let claim = Ack { transaction_id: header.compute_id() };
    let receipt = Receipt {
        header,
        certificate: ledger.consortium.certify_claim(&ledger.get_committee(), claim),
    };
    let chain = create_chain(&ledger);
    assert!(chain.verify_receipt(receipt.clone()).is_ok());
    let header = ledger.sign_submission(0, 51).signed_header.header;
    let expected = ChainError::HashMismatch { part: "transaction", round: 1 };
    assert_eq!(chain.verify_receipt(Receipt { header, ..receipt.clone() }), Err(expected));
    let mut unsigned = receipt;
    unsigned.certificate.signatures.pop();
    assert!(chain.verify_receipt(unsigned).is_err());
}

#[test]
fn no_changed_byte_of_a_record_verifies() {
    let (chain, record) = settle_entries(3);
    assert!(chain.verify_record(record.clone()).is_ok());
    let bytes = borsh::to_vec(&record).unwrap();
    for index in 0..bytes.len() {
        let mut edited = bytes.clone();
        edited[index] ^= 1;
        if let Ok(edited) = borsh::from_slice(&edited) {
            assert!(chain.verify_record(edited).is_err(), "byte {index}");
        }
    }
}

#[test]
fn a_header_needs_its_own_certificate() {
    let (chain, record) = settle_entries(0);
    let mut final_header = record.to_final_header();
    assert!(chain.verify_header(final_header.clone()).is_ok());
    final_header.header.unallocated -= 1;
    assert!(chain.verify_header(final_header).is_err());
}

#[test]
fn every_entry_has_an_inclusion_proof_at_its_index_only() {
    for entry_count in 1..=13 {
        let (chain, record) = settle_entries(entry_count);
        assert_eq!(record.prove_inclusion(TransactionId([0; 32])), None);
        for entry in &record.record.entries {
            let proof = record.prove_inclusion(entry.header.compute_id()).unwrap();
            assert_eq!(proof.entry, *entry);
            for entry_index in 0..=entry_count as u32 {
                let result =
                    chain.verify_inclusion(InclusionProof { entry_index, ..proof.clone() });
                assert_eq!(result.is_ok(), entry_index == proof.entry_index);
            }
        }
    }
}

#[test]
fn rejects_an_edited_inclusion_proof() {
    let (chain, record) = settle_entries(5);
    let proof = record.prove_inclusion(record.record.entries[2].header.compute_id()).unwrap();
    let edits: [fn(&mut InclusionProof); 4] = [
        |proof| proof.entry.outcome = Outcome::Scored { bank: 0, rank: Some(1), reward: 1 },
        |proof| proof.path.push(Digest([0; 32])),
        |proof| proof.path.truncate(1),
        |proof| proof.final_header.certificate.signatures.clear(),
    ];
    for edit in edits {
        let mut edited = proof.clone();
        edit(&mut edited);
        assert!(chain.verify_inclusion(edited).is_err());
    }
}

#[test]
fn follows_a_transition_and_then_refuses_the_retired_keys() {
    let mut ledger = TestLedger::new(4, 1);
    let mut chain = create_chain(&ledger);
    let retired_committee = chain.get_committee(3).unwrap();
    let transition = replace_validators(&mut ledger);
    let record = ledger.settle_round(&[]);
    let is_wrong_configuration = |result| {
        matches!(
            result,
            Err(ChainError::InvalidCertificate(CertificateError::WrongConfiguration { .. }))
        )
    };
    assert!(is_wrong_configuration(chain.verify_record(record.clone())));

    chain.extend(&transition).unwrap();
    chain.extend(&transition).unwrap();
    assert_eq!(chain.iterate_configurations().count(), 2);
    assert!(chain.verify_header(transition.final_header).is_ok());
    assert!(chain.verify_record(record.clone()).is_ok());
    let forged = ledger.consortium.finalize_record(&retired_committee, record.record);
    assert!(is_wrong_configuration(chain.verify_record(forged)));
}

/// Returns a successor of the newest configuration, scheduled by a record of `round` that names the
/// newest configuration but is signed by the committee of `round`.
fn sign_transition(
    ledger: &TestLedger,
    chain: &ConfigurationChain,
    round: Round,
    activation_round: Round,
) -> ConfigurationTransition {
    let parent_hash = chain.get_newest().get_hash();
    let change = Change { parent_hash, edits: Default::default() };
    let configuration = change.apply_to(chain.get_newest(), activation_round).unwrap();
    let (mut record, _) = ledger.state.build_record([]).unwrap();
    record.header.round = round;
    record.header.configuration_hash = parent_hash;
    record.header.scheduled_configuration_hash = Some(configuration.get_hash());
    let record = ledger.consortium.finalize_record(&chain.get_committee(round).unwrap(), record);
    ConfigurationTransition {
        final_header: record.to_final_header(),
        configuration: configuration.into(),
    }
}

#[test]
fn retired_keys_cannot_schedule_a_successor_of_the_newest_configuration() {
    let mut ledger = TestLedger::new(4, 1);
    let mut chain = create_chain(&ledger);
    chain.extend(&replace_validators(&mut ledger)).unwrap();
    // Round 2 is the last one of the retired keys.
    let forged = sign_transition(&ledger, &chain, 2, 4);
    let expected = ChainError::HashMismatch { part: "configuration", round: 2 };
    assert_eq!(chain.extend(&forged), Err(expected));
    assert_eq!(chain.extend(&sign_transition(&ledger, &chain, 3, 5)), Ok(()));
}

#[test]
fn a_transition_activates_exactly_two_rounds_after_its_record() {
    let ledger = TestLedger::new(4, 1);
    for activation_round in 1..=9 {
        let mut chain = create_chain(&ledger);
        let result = chain.extend(&sign_transition(&ledger, &chain, 5, activation_round));
        assert_eq!(result.is_ok(), activation_round == 7, "activation round {activation_round}");
    }
}

#[test]
fn rejects_a_transition_that_the_record_does_not_schedule() {
    let mut ledger = TestLedger::new(4, 1);
    let mut chain = create_chain(&ledger);
    let transition = replace_validators(&mut ledger);
    let change = TestLedger::new(4, 1).approve_edits(vec![], 0).change;
    let configuration = change.apply_to(chain.get_newest(), 3).unwrap().into();
    assert!(
        chain.extend(&ConfigurationTransition { configuration, ..transition.clone() }).is_err()
    );
    let mut unsigned = transition;
    unsigned.final_header.certificate.signatures.pop();
    assert!(chain.extend(&unsigned).is_err());
}

#[test]
fn a_checkpoint_verifies_nothing_before_it() {
    let mut ledger = TestLedger::new(4, 1);
    let transition = replace_validators(&mut ledger);
    let chain = ConfigurationChain::new(transition.configuration, &Ed25519);
    assert!(chain.verify_record(ledger.settle_round(&[])).is_ok());
    let expected = ChainError::BeforeCheckpoint { round: 1, first_round: 3 };
    assert_eq!(chain.verify_header(transition.final_header), Err(expected));
}

#[test]
fn a_stored_history_grows_by_its_edits_and_rebuilds_every_configuration() {
    let mut ledger = TestLedger::new(4, 100);
    let mut expected = vec![ledger.state.get_configuration().clone()];
    let (mut chain, mut lengths) =
        (ConfigurationChain::new(expected[0].clone(), &Ed25519), Vec::new());
    for limit in 0..70 {
        let signed_change = ledger.approve_edits(vec![Edit::SetMaxHiddenUnits(limit)], 3);
        let final_header =
            ledger.settle_round(&[ledger.sign_change(signed_change.clone())]).to_final_header();
        ledger.settle_round(&[]);
        let configuration = ledger.state.get_configuration().clone();
        expected.push(configuration.clone());
        let transition = ConfigurationTransition { final_header, configuration };
        chain.extend_approved(&transition, signed_change.change).unwrap();
        lengths.push(borsh::object_length(chain.get_history()).unwrap());
    }
    assert_eq!(lengths[69] - lengths[68], 116);

    let bytes = borsh::to_vec(chain.get_history()).unwrap();
    for trusted_index in [0, 40] {
        let mut restored = ConfigurationChain::new(expected[trusted_index].clone(), &Ed25519);
        restored.restore_history(borsh::from_slice(&bytes).unwrap()).unwrap();
        for configuration in expected[trusted_index..].iter().rev() {
            let committee = restored.get_committee(configuration.activation_round + 1).unwrap();
            assert_eq!(committee.get_configuration(), configuration);
        }
        let rebuilt = restored.iterate_configurations().map(|rebuilt| rebuilt.get_hash());
        assert!(rebuilt.eq(expected[trusted_index..].iter().map(|each| each.get_hash())));
    }
    let mut foreign =
        ConfigurationChain::new(TestLedger::new(4, 1).consortium.build_genesis(), &Ed25519);
    foreign.restore_history(chain.get_history().clone()).unwrap();
    assert_eq!(foreign.get_newest(), foreign.get_trusted());
}

/// Expected to fail: see `journal/bug-receipt-by-retired-keys.md`.
#[test]
#[should_panic(expected = "the genesis alone accepts the receipt")]
fn a_chain_at_the_genesis_rejects_a_receipt_by_retired_keys() {
    let mut ledger = TestLedger::new(4, 1);
    let chain = create_chain(&ledger);
    replace_validators(&mut ledger);
    let header = ledger.sign_submission(0, 50).signed_header.header;
    let retired_committee = Committee::new(header.round, chain.get_trusted().clone(), &Ed25519);
    let claim = Ack { transaction_id: header.compute_id() };
    let certificate = ledger.consortium.certify_claim(&retired_committee, claim);
    let result = chain.verify_receipt(Receipt { header, certificate });
    assert!(result.is_err(), "the genesis alone accepts the receipt");
}
