//! The TOML descriptions of a genesis and of a change.

#[allow(dead_code, reason = "the client's tests use the other behaviours")]
#[path = "../../zkpot-client/tests/client/mock.rs"]
mod mock;

use std::fs;
use std::sync::Arc;

use tempfile::TempDir;
use zkpot_files::{FileFormat, IfExists};
use zkpot_governance::{
    GovernanceError, check_unused_holdouts, create_change, create_genesis, review_change,
};
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{
    Change, Configuration, ConfigurationChain, ConfigurationHistory, Ed25519, Edit,
    ScheduledBenchmark, Settings, Signer,
};
use zkpot_model::Benchmark;
use zkpot_train::SyntheticPopulation;

use crate::mock::MockCluster;

const PUBLIC_ENTRY: &str = "first_round = 1\nevaluation = 'public'\nfile = 'public.zkb'";
const HOLDOUT_ENTRY: &str = "first_round = 5\nevaluation = 'holdout'\nfile = 'holdout.zkb'\ncutoff_round = 3\ncurator = 'KEY0'";
const GENESIS: &str = "
start_time = 2100-01-01T01:00:00+01:00
round_seconds = 600
[[validators]]
name = 'north'
public_key = 'KEY1'
operator_key = 'KEY2'
peer_address = '[::1]:7000'
api_url = 'https://north.invalid:7001'
[[banks]]
name = 'first'
public_key = 'KEY3'
[[benchmarks]]
";

fn write_description(text: &str) -> (TempDir, std::path::PathBuf) {
    let directory = tempfile::tempdir().unwrap();
    let files = [
        ("public.zkb", 1, Benchmark::PUBLIC_SALT),
        ("holdout.zkb", 1, [1; 32]),
        ("other.zkb", 2, [1; 32]),
    ];
    for (name, seed, salt) in files {
        let benchmark =
            SyntheticPopulation::new(seed, 2).unwrap().generate_benchmark(0, 200, salt).unwrap();
        benchmark.write_file(&directory.path().join(name), IfExists::Fail).unwrap();
    }
    let text = (0..5).fold(text.to_owned(), |text, index| {
        text.replace(
            &format!("KEY{index}"),
            &derive_key(1, "any", index).get_public_key().to_string(),
        )
    });
    let path = directory.path().join("description.toml");
    fs::write(&path, text).unwrap();
    (directory, path)
}

fn read_genesis(text: &str) -> Result<Configuration, GovernanceError> {
    create_genesis(&write_description(text).1)
}

#[test]
fn creates_a_genesis_with_defaults() {
    let genesis =
        read_genesis(&format!("{GENESIS}{HOLDOUT_ENTRY}\n[[benchmarks]]\n{PUBLIC_ENTRY}")).unwrap();
    assert_eq!(genesis.timing.get_deadline_ms(1), 4_102_444_800_000 + 600_000);
    assert_eq!(genesis.banks[0].delegate.as_deref(), Some("north"));
    let cutoff_rounds: Vec<_> =
        genesis.schedule.iter().map(|entry| entry.get_cutoff_round()).collect();
    assert_eq!(cutoff_rounds, [None, Some(3)]);
}

#[test]
fn names_the_cause_of_each_mistake() {
    let valid = format!("{GENESIS}{PUBLIC_ENTRY}\n[[benchmarks]]\n{HOLDOUT_ENTRY}");
    for (from, to, expected) in [
        ("evaluation = 'public'", "", "missing field `evaluation`"),
        ("holdout.zkb", "public.zkb", "a holdout must be salted"),
        ("public.zkb", "holdout.zkb", "would publish its rows"),
        ("holdout.zkb", "other.zkb", "the feature schema is"),
        ("cutoff_round = 3", "", "needs `cutoff_round`"),
        ("cutoff_round = 3", "cutoff_round = 4", "at least 2 rounds"),
        ("+01:00", "", "expected a time with an offset"),
        ("2100", "2010", "more than a day in the past"),
        ("public_key = 'KEY3'", "", "missing field `public_key`"),
        ("[::1]:7000", "north.invalid", "expected host:port"),
        ("https://", "", "expected https://host:port"),
        ("round_seconds", "round_secs", "unknown field `round_secs`"),
        ("[::1]:7000", "0.0.0.0:7000", "not a wildcard"),
        ("[::1]:7000", "[::]:7000", "not a wildcard"),
        ("[::1]:7000", "[::1]:0", "not a wildcard"),
        ("[::1]", "*.invalid", "a DNS name or unicast address"),
        ("[::1]", "a..invalid", "a DNS name or unicast address"),
        ("[::1]", "192.0.2.300", "a DNS name or unicast address"),
        ("[::1]", "224.0.0.1", "a DNS name or unicast address"),
        ("[::1]", "255.255.255.255", "a DNS name or unicast address"),
        ("[::1]", "[fe80::1]", "a DNS name or unicast address"),
        ("north.invalid", "a,b.invalid", "a DNS name or unicast address"),
        ("[::1]", "user@[::1]", "no user name"),
        ("https://", "https://user@", "no user name"),
        ("[::1]:7000", "NORTH.invalid:7001", "another port"),
        (
            "[[banks]]",
            "[[validators]]\nname = 'south'\npublic_key = 'KEY4'\noperator_key = 'KEY0'\n\
             peer_address = 'north.invalid:7001'\napi_url = 'https://south.invalid'\n[[banks]]",
            "no other validator",
        ),
        ("north.invalid", "0.0.0.0", "not a wildcard"),
        ("north.invalid:7001", "north.invalid:7001/v1", "no path"),
        ("north.invalid:7001", "[::1]:7000", "another port"),
        (
            "[[banks]]",
            "[[curators]]\nname = 'desk'\npublic_key = 'KEY3'\n[[banks]]",
            "curator's key",
        ),
        ("'first'", "'first '", "begins or ends with whitespace"),
        ("'north'", "'\u{a0}north'", "begins or ends with whitespace"),
        (
            "[[banks]]",
            "[[banks]]\nname = 'First'\npublic_key = 'KEY4'\n[[banks]]",
            "differ only in",
        ),
        ("KEY2", "KEY1", "generate a separate operator key"),
        (
            "file = 'holdout.zkb'",
            "digest = 'KEY4'\nschema_digest = 'KEY4'",
            "the feature schema is",
        ),
    ] {
        let error = read_genesis(&valid.replace(from, to)).unwrap_err().to_string();
        assert!(error.contains(expected), "{from:?} to {to:?}: {error}");
    }
}

#[test]
fn creates_a_change_only_if_it_applies() {
    let genesis = read_genesis(&format!("{GENESIS}{PUBLIC_ENTRY}")).unwrap();
    let text = format!(
        "[[edits]]\nrotate_bank_key = {{ name = 'first', public_key = 'KEY4' }}\n[[benchmarks]]\n{HOLDOUT_ENTRY}"
    );
    let read_change =
        |text: &str, round| create_change(&write_description(text).1, &genesis, round);
    let child = read_change(&text, 3).unwrap().apply_to(&genesis, 3).unwrap();
    assert_eq!(child.find_bank_id(&derive_key(1, "any", 4).get_public_key()), Some(0));
    assert_eq!(child.get_benchmark(5).unwrap().get_cutoff_round(), Some(3));
    assert!(matches!(read_change(&text, 4), Err(GovernanceError::Change(_))));
    assert!(matches!(
        read_change(&text.replace("'first'", "'second'"), 3),
        Err(GovernanceError::Change(_))
    ));
    assert!(matches!(read_change("", 3), Err(GovernanceError::NoEdits)));
}

#[test]
fn a_change_is_checked_for_new_mistakes_only() {
    let mut settings = Settings::from(read_genesis(&format!("{GENESIS}{PUBLIC_ENTRY}")).unwrap());
    settings.banks[0].name.push(' ');
    settings.validators[0].operator_key = settings.validators[0].public_key;
    let parent = Configuration::try_from(settings).unwrap();
    let add_bank = |name| {
        let text = format!("[[edits]]\nadd_bank = {{ name = '{name}', public_key = 'KEY4' }}");
        create_change(&write_description(&text).1, &parent, 3)
    };
    add_bank("second").unwrap();
    assert!(matches!(add_bank("first"), Err(GovernanceError::SimilarNames { .. })));
}

#[test]
fn refuses_a_second_spelling_of_a_group_in_a_genesis_and_in_a_change() {
    let create_text = |group: &str| {
        let second = format!("[[banks]]\nname = 'second'\npublic_key = 'KEY4'\ngroup = '{group}'");
        format!("{GENESIS}{PUBLIC_ENTRY}\n{second}").replace("'KEY3'", "'KEY3'\ngroup = 'Savings'")
    };
    let is_refused = |error| matches!(error, GovernanceError::SimilarNames { role: "group", .. });
    assert!(read_genesis(&create_text("savings")).is_err_and(is_refused));
    let parent = read_genesis(&create_text("Other")).unwrap();
    let set_group = |group| {
        let text = format!("[[edits]]\nset_group = {{ name = 'second', group = '{group}' }}");
        create_change(&write_description(&text).1, &parent, 3)
    };
    set_group("Savings").unwrap();
    assert!(set_group("savings").is_err_and(is_refused));
}

/// An edit has 5 bytes, an approval 96, and the rest of the header 113.
#[test]
fn refuses_a_change_that_its_approvals_would_make_too_large() {
    let genesis = read_genesis(&format!("{GENESIS}{PUBLIC_ENTRY}")).unwrap();
    let find_refused_length = |rules_version, edit_count| {
        let settings = Settings {
            rules_version,
            submitter_timeout_seconds: None,
            ..Settings::clone(&genesis)
        };
        let text = "[[edits]]\nset_max_hidden_units = 1\n".repeat(edit_count);
        match create_change(&write_description(&text).1, &settings.try_into().unwrap(), 3) {
            Err(GovernanceError::ChangeTooLarge { length }) => Some(length),
            result => result.map(|_| None).unwrap(),
        }
    };
    assert_eq!([26_172, 26_173].map(|count| find_refused_length(3, count)), [None, Some(131_074)]);
    // Rules version 4 sends a proposal, which has 16 bytes more.
    assert_eq!([26_169, 26_170].map(|count| find_refused_length(4, count)), [None, Some(131_075)]);
}

#[test]
fn refuses_a_past_benchmark_as_a_holdout_after_it_has_left_the_schedule() {
    let entries = format!("{PUBLIC_ENTRY}\n[[benchmarks]]\n{HOLDOUT_ENTRY}");
    let genesis = Arc::new(read_genesis(&format!("{GENESIS}{entries}")).unwrap());
    let build_change =
        |edits: Vec<Edit>| Change { parent_hash: genesis.get_hash(), edits: edits.into() };
    let child = build_change(vec![]).apply_to(&genesis, 9).unwrap();
    assert_eq!(child.schedule, genesis.schedule[1..]);
    let (mut chain, mut history) =
        (ConfigurationChain::new(genesis.clone(), &Ed25519), ConfigurationHistory::default());
    history.push_configuration(child.into());
    chain.restore_history(history).unwrap();
    let check_digest = |digest| {
        let entry = ScheduledBenchmark { digest, first_round: 20, ..genesis.schedule[1] };
        check_unused_holdouts(&chain, &build_change(vec![Edit::ScheduleBenchmark(entry)]), 18)
    };
    check_digest([7; 32].into()).unwrap();
    let result = check_digest(genesis.schedule[0].digest);
    assert!(matches!(result, Err(GovernanceError::ReusedHoldout { first_round: 1, .. })));
}

#[test]
fn creates_a_genesis_with_only_a_curator_and_a_change_to_another_schema() {
    let curator = "[[curators]]\nname = 'Fraud desk'\npublic_key = 'KEY0'";
    let text = format!("schema_digest = 'KEY4'{}", GENESIS.replace("[[benchmarks]]", curator));
    let genesis = read_genesis(&text).unwrap();
    assert_eq!((genesis.has_curators(), genesis.get_max_benchmark_age_seconds()), (true, 129_600));

    let (directory, path) = write_description("");
    let benchmark = Benchmark::read_file(&directory.path().join("public.zkb")).unwrap();
    let schema_digest = zkpot_ledger::Digest(benchmark.get_schema().get_digest());
    let schedule_benchmark = |first_round: &str| {
        let edit =
            format!("schedule_schema = {{ first_round = 9, schema_digest = '{schema_digest}' }}");
        let entry = PUBLIC_ENTRY.replace('1', first_round);
        fs::write(&path, format!("[[edits]]\n{edit}\n[[benchmarks]]\n{entry}")).unwrap();
        create_change(&path, &genesis, 3)
    };
    schedule_benchmark("9").unwrap();
    assert!(matches!(schedule_benchmark("8"), Err(GovernanceError::WrongSchema { .. })));
}

#[test]
fn the_genesis_and_a_change_set_the_submitter_timeout() {
    let genesis =
        read_genesis(&format!("submitter_timeout_seconds = 20{GENESIS}{PUBLIC_ENTRY}")).unwrap();
    assert_eq!(genesis.get_submitter_timeout_ms(), Some(20_000));
    let (_directory, path) = write_description("");
    let apply_edit = |parent: &Configuration, edit: &str| {
        fs::write(&path, format!("[[edits]]\n{edit}")).unwrap();
        let change = create_change(&path, parent, 3).map_err(|error| error.to_string())?;
        Ok::<_, String>(change.apply_to(parent, 3).unwrap().get_submitter_timeout_ms())
    };
    assert_eq!(apply_edit(&genesis, "set_submitter_timeout_seconds = 60"), Ok(Some(60_000)));
    let settings =
        Settings { rules_version: 3, submitter_timeout_seconds: None, ..Settings::clone(&genesis) };
    let earlier = Configuration::try_from(settings).unwrap();
    for (parent, edit, expected) in [
        (&genesis, "set_submitter_timeout_seconds = 61", "submitter_timeout_seconds is 61"),
        (&genesis, "set_settlement_interval_seconds = 19", "submitter_timeout_seconds is 20"),
        (&earlier, "set_submitter_timeout_seconds = 10", "needs rules version 4"),
    ] {
        let error = apply_edit(parent, edit).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn a_removal_counts_only_running_validators_whose_status_shows_a_complete_backfill() {
    let cluster = MockCluster::start(11).await;
    (0..10).for_each(|_| cluster.lock_ledger().append_round(&[]));
    let removed = cluster.genesis.validators[..3].iter();
    let edits =
        Vec::from_iter(removed.map(|entry| Edit::RemoveValidator { name: entry.name.clone() }));
    let change = Change { parent_hash: cluster.genesis.get_hash(), edits: edits.into() };
    let review_removal = async |missing_round_counts: &[u64]| {
        cluster.lock_ledger().missing_round_counts = missing_round_counts.to_vec();
        review_change(&cluster.create_reader(), &change, &[]).await
    };
    review_removal(&[0, 0, 0, 0, 0, 1, 1]).await.unwrap();
    let error = review_removal(&[0, 0, 0, 0, 1, 1, 1]).await.unwrap_err();
    assert!(matches!(error, GovernanceError::TooFewHistoryHolders { actual: 1, .. }), "{error}");
    let error = review_removal(&[0; 4]).await.unwrap_err();
    assert!(matches!(error, GovernanceError::NoCurrentQuorum { actual: 4, .. }), "{error}");
}
