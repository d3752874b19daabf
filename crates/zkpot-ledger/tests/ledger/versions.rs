//! The activation of rules versions, and the encodings of each.

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{
    Body, ChainError, ChangeError, Commitment, Configuration, ConfigurationChain, Ed25519, Edit,
    HeaderError, Metric, ModelLimit, NEWEST_RULES_VERSION, RecordHash, Registration, RewardRule,
    SecretKey, Settings, Signer, Transaction, UnsupportedRules,
};
use zkpot_model::{Architecture, ForestShape, ModelShape, ProofVersion};

use crate::holdout::describe_holdout;
use crate::support::TestLedger;

fn select_version_1(settings: &mut Settings) {
    (settings.rules_version, settings.model_limit) = (1, ModelLimit::MaxHiddenUnits(128));
}

/// Settles two rounds, after which the open round has `rules_version`.
fn activate_rules(ledger: &mut TestLedger, rules_version: u32) {
    ledger.settle_round(&[ledger.sign_edits(vec![Edit::SetRulesVersion(rules_version)])]);
    ledger.settle_round(&[]);
    ledger.consortium.settings.rules_version = rules_version;
}

/// Registers the commitment that bank 0's test submissions state, if `key` is its first key.
fn sign_registration(ledger: &TestLedger, key: &SecretKey, sequence_number: u64) -> Transaction {
    let commitment = Commitment(key.get_public_key().0);
    ledger.sign_body(key, Body::Registration(Registration { sequence_number, commitment }))
}

fn assert_round_trips<T>(value: &T)
where
    T: BorshSerialize + BorshDeserialize + serde::Serialize + serde::de::DeserializeOwned,
    T: PartialEq + std::fmt::Debug,
{
    assert_eq!(borsh::from_slice::<T>(&borsh::to_vec(value).unwrap()).unwrap(), *value);
    assert_eq!(serde_json::from_str::<T>(&serde_json::to_string(value).unwrap()).unwrap(), *value);
}

#[test]
fn each_round_admits_only_the_proof_version_of_its_rules() {
    let mut ledger = TestLedger::with_settings(4, 1, select_version_1);
    let check_version = |ledger: &TestLedger, proof_version| {
        let mut body = ledger.sign_submission(0, 50).get_header().get_submission().unwrap().clone();
        body.proof_version = proof_version;
        let key = &ledger.consortium.bank_keys[0];
        ledger.check_admission(&ledger.sign_body(key, Body::Submission(body)))
    };
    let versions = [ProofVersion::V1, ProofVersion::V2, ProofVersion::V3];
    let assert_admits_only = |ledger: &TestLedger, expected| {
        for actual in versions {
            let error = HeaderError::WrongProofVersion { expected, actual };
            let result = if actual == expected { Ok(()) } else { Err(error) };
            assert_eq!(check_version(ledger, actual), result);
        }
    };
    for (rules_version, previous_index, next_index) in [(2, 0, 1), (3, 1, 1), (4, 1, 2)] {
        ledger.settle_round(&[ledger.sign_edits(vec![Edit::SetRulesVersion(rules_version)])]);
        assert_admits_only(&ledger, versions[previous_index]);
        ledger.settle_round(&[]);
        assert_admits_only(&ledger, versions[next_index]);
    }
}

/// Release 0.1 could decode none of these transactions.
#[test]
fn version_1_admits_nothing_of_version_2_but_its_activation() {
    let ledger = TestLedger::with_settings(4, 1, select_version_1);
    let rule = RewardRule { metric: Metric::F1, ..RewardRule::default() };
    for edits in [
        vec![Edit::SetRewardRule(rule), Edit::SetRewardRule(RewardRule::default())],
        vec![Edit::SetMaxVerificationCost(9), Edit::SetMaxHiddenUnits(9)],
        vec![Edit::SetMaxBenchmarkAgeSeconds(9)],
        vec![Edit::SetRulesVersion(2), Edit::SetMaxVerificationCost(9)],
    ] {
        let message = ledger.check_admission(&ledger.sign_edits(edits)).unwrap_err().to_string();
        assert!(message.contains("needs rules version 2"), "{message}");
    }
    let (key, hash) = (&ledger.consortium.bank_keys[0], Some(RecordHash([1; 32])));
    let result = ledger.check_admission(&ledger.sign_submission(0, 50).bind_to_cutoff(key, hash));
    assert_eq!(result, Err(HeaderError::WrongCutoffRecord { expected: None, actual: hash }));
}

#[test]
fn the_version_only_rises() {
    let ledger = TestLedger::new(4, 1);
    let current = NEWEST_RULES_VERSION;
    for actual in 0..=current {
        let result =
            ledger.check_admission(&ledger.sign_edits(vec![Edit::SetRulesVersion(actual)]));
        assert_eq!(result, Err(ChangeError::RulesNotRaised { current, actual }.into()));
    }
}

#[test]
fn an_unknown_version_is_recorded_and_then_stops_validators_and_clients() {
    let (mut ledger, rules_version) = (TestLedger::new(4, 1), NEWEST_RULES_VERSION + 1);
    let mut record = ledger.settle_round(&[]).record;
    activate_rules(&mut ledger, rules_version);
    let expected = UnsupportedRules { rules_version, activation_round: 4 };
    assert_eq!(ledger.check_admission(&ledger.sign_submission(0, 50)), Err(expected.into()));
    assert_eq!(ledger.state.build_record([]), Err(expected.into()));

    let configuration = ledger.state.get_configuration();
    (record.header.round, record.header.configuration_hash) = (4, configuration.get_hash());
    let record = ledger.consortium.finalize_record(&ledger.get_committee(), record);
    let chain = ConfigurationChain::new(configuration.clone(), &Ed25519);
    assert_eq!(chain.verify_header(record.to_final_header()), Err(ChainError::from(expected)));
}

#[test]
fn a_model_registered_under_version_1_is_scored_under_version_2() {
    let mut ledger = TestLedger::with_settings(4, 1, |settings| {
        select_version_1(settings);
        settings.schedule = vec![describe_holdout(1, 1, 3), describe_holdout(2, 4, 6)];
    });
    ledger.settle_round(&[sign_registration(&ledger, &ledger.consortium.bank_keys[0], 1)]);
    activate_rules(&mut ledger, 2);
    let [fourth, _, sixth] = [4, 5, 6].map(|round| {
        let hash = ledger.get_context(round).get_cutoff_record_hash();
        (ledger.settle_round(&[ledger.sign_submission(0, 50)]).record.header, hash)
    });
    assert_eq!((fourth.1, sixth.1), (None, Some(fourth.0.compute_hash())));
    assert_eq!(ledger.state.get_balances().0, [1_500_000]);
}

#[test]
fn a_registration_with_the_largest_sequence_number_is_replaced_from_version_2_on() {
    let mut ledger = TestLedger::with_settings(4, 1, select_version_1);
    let (old_key, new_key) = (ledger.consortium.bank_keys[0].clone(), derive_key(9, "new", 0));
    let rotation =
        Edit::RotateBankKey { name: "bank-0".into(), public_key: new_key.get_public_key() };
    ledger.settle_round(&[
        sign_registration(&ledger, &old_key, u64::MAX),
        ledger.sign_edits(vec![rotation]),
    ]);
    ledger.settle_round(&[]);
    let register_with_new_key = |ledger: &mut TestLedger| {
        ledger.settle_round(&[sign_registration(ledger, &new_key, 1)]);
        ledger.state.get_registration(0).unwrap().1.commitment.0
    };
    assert_eq!(register_with_new_key(&mut ledger), old_key.get_public_key().0);
    activate_rules(&mut ledger, 2);
    assert_eq!(register_with_new_key(&mut ledger), new_key.get_public_key().0);
}

#[test]
fn values_of_both_versions_round_trip_and_version_1_has_no_new_field() {
    let mut ledger = TestLedger::with_settings(4, 1, select_version_1);
    for has_new_fields in [false, true] {
        let record = ledger.settle_round(&[ledger.sign_submission(0, 50)]);
        let configuration = Configuration::clone(ledger.state.get_configuration());
        assert_round_trips(&record);
        assert_round_trips(&configuration);
        let json = serde_json::to_string(&(record, configuration)).unwrap();
        for field in ["rules_version", "proof_version", "upcoming"] {
            assert_eq!(json.contains(field), has_new_fields, "{field}");
        }
        if !has_new_fields {
            activate_rules(&mut ledger, 2);
        }
    }
}

#[test]
fn a_forest_needs_rules_version_2_and_a_limit_on_verification_cost() {
    let shape = ModelShape::Forest(ForestShape::new(30, 100, 31, 30, 16).unwrap());
    let check_forest = |ledger: &TestLedger| {
        let mut body = ledger.sign_submission(0, 50).get_header().get_submission().unwrap().clone();
        body.shape = shape.clone();
        let transaction = ledger.sign_body(&ledger.consortium.bank_keys[0], Body::Submission(body));
        assert_round_trips(transaction.get_header());
        ledger.check_admission(&transaction)
    };
    let mut ledger = TestLedger::with_settings(4, 1, select_version_1);
    assert!(check_forest(&ledger).is_err());
    activate_rules(&mut ledger, 2);
    assert_eq!(check_forest(&ledger), Err(HeaderError::ForestNotAdmitted));
    let cost = shape.estimate_verification_cost(ProofVersion::V2);
    for (max, is_admitted) in [(cost - 1, false), (cost, true)] {
        ledger.settle_round(&[ledger.sign_edits(vec![Edit::SetMaxVerificationCost(max)])]);
        ledger.settle_round(&[]);
        assert_eq!(check_forest(&ledger).is_ok(), is_admitted, "{max}");
    }
}

#[test]
fn a_submission_of_version_1_has_one_encoding() {
    let transaction = TestLedger::with_settings(4, 1, select_version_1).sign_submission(0, 50);
    let bytes = borsh::to_vec(&(3u8, transaction.get_header().get_submission().unwrap())).unwrap();
    let message = borsh::from_slice::<Body>(&bytes).unwrap_err().to_string();
    assert!(message.contains("must have body tag 0"), "{message}");
}

#[test]
fn the_default_limit_admits_every_network_that_the_default_of_version_1_admitted() {
    let settings = TestLedger::new(4, 0).consortium.settings;
    for (first, second) in (0..=128).flat_map(|a| (0..=128 - a).map(move |b| (a, b))) {
        let widths = [first, second, 128 - first - second].into_iter().filter(|width| *width > 0);
        let shape = Architecture::new(128, &Vec::from_iter(widths)).unwrap().into();
        assert_eq!(settings.check_model_size(&shape), Ok(()), "{shape}");
    }
}

#[test]
fn only_version_4_admits_the_largest_forests_and_does_so_by_default() {
    let mut settings = TestLedger::new(4, 0).consortium.settings;
    let mut check_forest = |rules_version, [features, trees, leaves, slots, depth]: [usize; 5]| {
        settings.rules_version = rules_version;
        let shape = zkpot_model::ForestShape::new(features, trees, leaves, slots, depth).unwrap();
        settings.check_model_size(&zkpot_model::ModelShape::Forest(shape))
    };
    for dimensions in
        [[1024, 3700, 256, 255, 255], [513, 1, 2, 1, 1], [1, 8193, 2, 1, 1], [1, 1, 66, 65, 65]]
    {
        assert_eq!(check_forest(4, dimensions), Ok(()), "{dimensions:?}");
        assert_eq!(check_forest(3, dimensions), Err(HeaderError::ExtendedShapeNotAdmitted));
    }
    let deep_forest = [433, 1387, 256, 255, 64];
    assert_eq!(check_forest(4, deep_forest), Ok(()));
    let result = check_forest(3, deep_forest);
    assert!(matches!(result, Err(HeaderError::ModelTooLarge { actual: 306, .. })), "{result:?}");
}
