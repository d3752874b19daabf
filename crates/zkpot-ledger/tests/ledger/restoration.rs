//! The genesis that continues a ledger.

use std::sync::Arc;

use zkpot_files::FileFormat;
use zkpot_ledger::{
    Balances, BenchmarkDigest, Configuration, ConfigurationError, Digest, Edit, Evaluation,
    ModelLimit, ScheduledBenchmark, ScheduledSchema, Settings,
};

use crate::support::TestLedger;

fn schedule_benchmark(first_round: u64, evaluation: Evaluation) -> ScheduledBenchmark {
    ScheduledBenchmark { first_round, digest: BenchmarkDigest([first_round as u8; 32]), evaluation }
}

#[test]
fn carries_the_balances_and_the_newest_members_from_either_rules_version() {
    for rules_version in [1, 2] {
        let mut ledger = TestLedger::with_settings(4, 3, |settings| {
            settings.rules_version = rules_version;
            settings.model_limit = ModelLimit::MaxHiddenUnits(128);
        });
        let removal = ledger.sign_edits(vec![Edit::RemoveBank { name: "bank-1".into() }]);
        let submissions = [ledger.sign_submission(0, 40), ledger.sign_submission(1, 50)];
        ledger.settle_round(&[&submissions[..], &[removal]].concat());
        let opening_balances = Balances::clone(ledger.state.get_balances());
        assert!(opening_balances.0[1] > opening_balances.0[0] && opening_balances.0[0] > 0);

        let settings = ledger.state.derive_successor(7);
        assert_eq!((settings.rules_version, settings.banks[1].public_key), (3, None));
        let genesis = Configuration::try_from(settings.clone()).unwrap();
        assert_eq!(Configuration::decode_file(&genesis.encode_file()).unwrap(), genesis);
        let json = serde_json::to_string(&genesis).unwrap();
        assert_eq!(serde_json::from_str::<Configuration>(&json).unwrap(), genesis);

        let mut restored = TestLedger::with_settings(4, 3, |target| *target = settings);
        let record = restored.settle_round(&[restored.sign_submission(0, 40)]).record;
        let mut expected = opening_balances;
        expected.0[0] += u128::from(record.header.reward_pool - record.header.unallocated);
        assert_eq!(record.header.balances_hash, expected.compute_hash());
    }
}

#[test]
fn renumbers_public_benchmarks_and_schemas_and_drops_holdouts() {
    let mut ledger = TestLedger::with_settings(4, 3, |settings| {
        let curator = settings.validators[0].operator_key;
        settings.schedule = vec![
            schedule_benchmark(1, Evaluation::Public),
            schedule_benchmark(4, Evaluation::Holdout { cutoff_round: 2, curator }),
            schedule_benchmark(9, Evaluation::Public),
        ];
        settings.schema_changes = [5, 8]
            .map(|first_round| ScheduledSchema {
                first_round,
                schema_digest: Digest([first_round as u8; 32]),
            })
            .into();
    });
    let mut describe_successor = |round| {
        while ledger.state.get_round() < round {
            ledger.settle_round(&[]);
        }
        let Settings { schedule, schema_digest, schema_changes, .. } =
            ledger.state.derive_successor(0);
        let schedule = schedule.iter().map(|entry| (entry.first_round, entry.digest.0[0]));
        let change_rounds = schema_changes.iter().map(|change| change.first_round);
        (Vec::from_iter(schedule), schema_digest, Vec::from_iter(change_rounds))
    };
    let (schedule, _, change_rounds) = describe_successor(2);
    assert_eq!((schedule, change_rounds), (vec![(1, 1), (7, 9)], vec![3, 6]));
    assert_eq!(describe_successor(4), (vec![(5, 9)], Digest([5; 32]), vec![4]));
    assert_eq!(describe_successor(10), (vec![(1, 9)], Digest([8; 32]), vec![]));
}

#[test]
fn keeps_the_public_benchmark_in_force_after_a_newer_schema_has_begun() {
    let new_schema = ScheduledSchema { first_round: 2, schema_digest: Digest([2; 32]) };
    let mut ledger = TestLedger::with_settings(4, 3, |settings| {
        settings.schedule =
            [1, 9].map(|round| schedule_benchmark(round, Evaluation::Public)).into();
        settings.schema_changes = vec![new_schema];
    });
    let old_digest = ledger.state.get_configuration().schema_digest;
    for round in 1..=3 {
        ledger.settle_round(&[]);
        let genesis = Configuration::try_from(ledger.state.derive_successor(0)).unwrap();
        let entries = genesis.schedule.iter();
        let actual = entries.map(|entry| (entry.first_round, genesis.get_benchmark_schema(entry)));
        assert_eq!(
            Vec::from_iter(actual),
            [(1, old_digest), (9 - round, new_schema.schema_digest)]
        );
    }
}

#[test]
fn refuses_opening_balances_that_no_bank_owns_or_that_could_overflow() {
    let ledger = TestLedger::new(4, 3);
    let validate = |balances| {
        let mut settings = ledger.state.derive_successor(0);
        Arc::make_mut(settings.predecessor.as_mut().unwrap()).balances = Balances(balances);
        Configuration::try_from(settings).err()
    };
    assert_eq!(validate(vec![1; 3]), None);
    assert!(matches!(validate(vec![1; 4]), Some(ConfigurationError::OutOfRange { .. })));
    assert_eq!(validate(vec![u128::MAX]), Some(ConfigurationError::OpeningBalanceTooLarge));
}

#[test]
fn a_former_member_has_no_round_of_the_restored_chain() {
    let mut ledger = TestLedger::new(4, 2);
    ledger.settle_round(&[ledger.sign_edits(vec![Edit::RemoveBank { name: "bank-1".into() }])]);
    let departure = ledger.state.derive_successor(0).banks[1].departure.unwrap();
    assert_eq!((departure.last_round, departure.last_key), (0, None));
}
