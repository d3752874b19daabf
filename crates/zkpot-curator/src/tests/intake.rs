//! The path of a file through the directories, and exact repetitions of rows.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

#[test]
fn leaves_out_a_few_repeated_rows_and_refuses_a_file_with_many_under_any_schema() {
    let fixture = Fixture::new();
    for (name, amounts) in
        [("a", 0..100), ("b", 90..190), ("c", 179..279), ("d", 0..100), ("e", 0..0)]
    {
        fixture.write_rows(name, amounts);
    }
    let events = [0, 0, 0, 1, 0].map(|index| fixture.process_file(index).unwrap().to_string());
    let expected = [
        "100 rows; 0 repeated",
        "90 rows; 10 repeated",
        "11 of its 100",
        "100 of its 100",
        "[refused]",
    ];
    assert!(events.iter().zip(expected).all(|(event, text)| event.contains(text)), "{events:?}");
    let second = fixture.store.load_benchmark(&fixture.store.list_holdouts().unwrap()[1]).unwrap();
    assert_eq!((second.is_salted(), second.get_features()[0]), (true, 1100));
    assert_eq!(fixture.count_files(), [0, 2, 3]);
}

#[test]
fn recognizes_rows_under_a_schema_that_a_later_start_omits() {
    let mut fixture = Fixture::new();
    let events = ["a", "b"].map(|name| {
        fixture.write_rows(name, 0..100);
        let event = fixture.process_file(0).unwrap();
        fixture.intake.inspector.benchmarks.remove(0);
        event
    });
    assert!(matches!(events, [Event::Accepted { .. }, Event::Refused { .. }]));
}

#[test]
fn refuses_a_file_with_too_few_rows() {
    let fixture = Fixture::new();
    fixture.write_rows("a", 0..99);
    assert!(fixture.process_file(0).unwrap().to_string().contains("it has 99 rows"));
}

#[test]
fn holdout_keeps_missing_values_new_categories_and_the_fractions_of_its_new_rows() {
    let mut fixture = Fixture::new();
    let write_table = |name: &str, indexes: Range<i32>, extra_line: &str| {
        let lines = indexes.map(|index| format!("{},debit,{}\n", 1.06f64.powi(index), index % 2));
        let path = fixture.directory.path().join(name);
        fs::write(&path, format!("amount,card,fraud\n{}{extra_line}", String::from_iter(lines)))
            .unwrap();
        fs::File::open(&path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        path
    };
    let options =
        TableOptions { categorical_columns: vec!["card".into()], ..TableOptions::default() };
    let (dataset, _) =
        zkpot_tables::read_dataset(&write_table(".a", 0..200, ""), "fraud", &options).unwrap();
    write_table("b", 195..300, ",credit,1\n");
    let new_rows = write_table(".new", 200..300, ",credit,1\n");
    let schema = dataset.fit_schema().unwrap();
    fixture.intake.inspector.benchmarks =
        vec![dataset.to_benchmark(&schema, Benchmark::PUBLIC_SALT).unwrap()];
    fixture.intake.inspector.prepare_history(&fixture.lock_history()).unwrap();
    let event = fixture.process_file(0).unwrap();
    assert!(matches!(event, Event::Accepted { .. }), "{event}");

    let holdout = fixture.store.load_benchmark(&fixture.store.list_holdouts().unwrap()[0]).unwrap();
    let expected = fixture.intake.inspector.read_rows(&new_rows, &schema).unwrap();
    assert_eq!(
        (holdout.get_features(), holdout.get_fractions()),
        (expected.get_features(), expected.get_fractions())
    );
    assert_eq!(holdout.get_fractions().len(), 101);
    let last_row = holdout.iter_rows().last().unwrap();
    assert_eq!(
        last_row,
        [zkpot_model::MISSING_CODE, zkpot_model::OTHER_CATEGORY_CODE].map(zkpot_model::to_feature)
    );
}

#[test]
fn ignores_a_file_that_may_still_be_being_written() {
    let fixture = Fixture::new();
    [".a.csv", "a.csv.part"].into_iter().for_each(|name| fixture.write_rows(name, 0..100));
    fs::write(fixture.directory.path().join("new.csv"), "amount,fraud\n1,0\n2,1\n").unwrap();
    assert!(fixture.process_file(0).is_none());
}

#[test]
fn refuses_the_files_of_a_copied_input_directory_although_they_are_recent() {
    let fixture = Fixture::new();
    fixture.intake.create_subdirectories().unwrap();
    for name in ["a.csv", "approved/b.csv", "processing/c.csv"] {
        fs::write(fixture.directory.path().join(name), "amount,fraud\n1,0\n2,1\n").unwrap();
    }
    assert_eq!(fixture.intake.refuse_waiting_files(&fixture.store).unwrap().len(), 3);
    assert_eq!(fixture.count_files(), [0, 0, 3]);
}

#[test]
fn accepts_a_file_once_after_a_kill_before_or_after_the_commit() {
    let fixture = Fixture::new();
    fixture.write_rows("a", 0..100);
    let file_name = fixture.intake.claim_next_file().unwrap().unwrap();
    assert!(matches!(fixture.process_file(0), Some(Event::Accepted { .. })));
    fixture.move_file(&file_name, "accepted", "processing");
    assert!(fixture.process_file(0).is_none());
    assert_eq!(
        (fixture.store.list_holdouts().unwrap().len(), fixture.count_files()),
        (1, [0, 1, 0])
    );
}

#[test]
fn reads_the_file_of_a_removed_holdout_again_under_another_schema() {
    let fixture = Fixture::new();
    fixture.write_rows("a", 0..100);
    fixture.process_file(0).unwrap();
    let holdout = &fixture.store.list_holdouts().unwrap()[0];
    fixture.intake.remove_holdout(&fixture.store, &fixture.lock_history(), holdout).unwrap();
    assert!(matches!(fixture.process_file(1), Some(Event::Accepted { row_count: 100, .. })));
}

#[test]
fn a_withdrawal_and_a_release_exclude_each_other_and_only_secret_rows_can_return() {
    let fixture = Fixture::new();
    let files = [("secret", 0..100), ("exposed", 200..300), ("releasing", 400..500)];
    let process_files = || {
        files.clone().map(|(name, amounts)| {
            fixture.write_rows(name, amounts);
            matches!(fixture.process_file(0), Some(Event::Accepted { .. }))
        })
    };
    assert_eq!(process_files(), [true; 3]);
    let mut holdouts = fixture.store.list_holdouts().unwrap();
    holdouts.sort_by_key(|holdout| holdout.sequence_number);
    assert!(fixture.lock_history().begin_release(holdouts[2].digest).unwrap());
    assert!(matches!(fixture.withdraw_holdout("releasing"), Err(CuratorError::AlreadyReleased(_))));
    assert!(matches!(fixture.withdraw_holdout("other"), Err(CuratorError::UnknownHoldout(_))));
    for (holdout, name) in holdouts.into_iter().zip(["secret", "exposed"]) {
        fixture.withdraw_holdout(name).unwrap();
        assert!(!fixture.lock_history().begin_release(holdout.digest).unwrap());
        let holdout = Holdout { is_exposed: name == "exposed", ..holdout };
        fixture.store.update_holdout(&holdout).unwrap();
    }
    while fixture.intake.complete_next_withdrawal(&fixture.store).unwrap().is_some() {}
    assert_eq!(fixture.count_files(), [0, 1, 0]);
    assert_eq!(process_files(), [true, false, false]);
}

#[test]
fn a_lost_history_is_an_error_and_a_lost_database_forgets_no_released_row() {
    let mut fixture = Fixture::new();
    fixture.write_rows("a", 0..100);
    fixture.process_file(0).unwrap();
    let holdout = Holdout { is_exposed: true, ..fixture.store.list_holdouts().unwrap().remove(0) };
    fixture.store.remove_holdout(&fixture.lock_history(), &holdout).unwrap();
    let path = fixture.directory.path().join("state");
    fs::remove_file(path.join("curator.redb")).unwrap();
    fixture.store = Store::open(&path).unwrap();
    fixture.write_rows("b", 0..100);
    assert!(fixture.process_file(0).unwrap().to_string().contains("100 of its 100"));

    drop(fixture.store);
    fs::remove_dir_all(path.join("history")).unwrap();
    assert!(matches!(Store::open(&path), Err(CuratorError::MissingHistory)));
}

#[test]
fn a_withdrawal_holds_after_a_kill_before_the_commit() {
    let mut fixture = Fixture::new();
    fixture.write_rows("a", 0..100);
    let file_name = fixture.intake.claim_next_file().unwrap().unwrap();
    let history = fixture.lock_history();
    history.insert_pending(&file_name, &fixture.intake.inspector.benchmarks[0]).unwrap();
    drop(history);
    fixture.withdraw_holdout("a").unwrap();
    drop(fixture.store);
    fixture.store = Store::open(&fixture.directory.path().join("state")).unwrap();
    assert!(fixture.process_file(0).is_none());
    assert!(fixture.intake.complete_next_withdrawal(&fixture.store).unwrap().is_some());
    assert!(fixture.directory.path().join("withdrawn").join(file_name).exists());
}

#[test]
fn a_withdrawal_holds_for_a_state_directory_from_before_it() {
    let fixture = Fixture::new();
    fixture.write_rows("a", 0..100);
    fixture.process_file(0).unwrap();
    let holdout = &fixture.store.list_holdouts().unwrap()[0];
    fixture.move_file(&holdout.file_name, "accepted", "withdrawn");
    fixture.intake.complete_next_withdrawal(&fixture.store).unwrap();
    assert_eq!(fixture.store.list_holdouts().unwrap(), []);
}

#[test]
fn the_rows_of_a_withdrawn_holdout_are_new_before_the_curator_has_removed_it() {
    let fixture = Fixture::new();
    ["a", "b"].into_iter().for_each(|name| fixture.write_rows(name, 0..100));
    fixture.process_file(0).unwrap();
    fixture.withdraw_holdout("a").unwrap();
    assert!(matches!(fixture.process_file(0), Some(Event::Accepted { row_count: 100, .. })));
}

#[test]
fn reads_a_holdout_again_after_its_file_has_been_deleted() {
    let fixture = Fixture::new();
    fixture.write_rows("a", 0..100);
    fixture.process_file(0).unwrap();
    fs::remove_dir_all(fixture.directory.path().join("accepted")).unwrap();
    let holdout = &fixture.store.list_holdouts().unwrap()[0];
    fixture.intake.remove_holdout(&fixture.store, &fixture.lock_history(), holdout).unwrap();
    assert!(matches!(fixture.process_file(1), Some(Event::Accepted { row_count: 100, .. })));
}

#[test]
fn refuses_a_file_after_the_directory_of_refused_files_has_been_deleted() {
    let fixture = Fixture::new();
    fs::remove_dir(fixture.directory.path().join("refused")).unwrap();
    fixture.write_rows("a", 0..99);
    assert!(matches!(fixture.process_file(0), Some(Event::Refused { .. })));
}

/// Returns the verdict on a file with the first `column_count` of five columns, of which
/// `known_count` of 200 rows are in a benchmark with all five and another label name.
fn process_narrower_file(column_count: usize, known_count: usize) -> Event {
    let mut rng = StdRng::seed_from_u64(1);
    let mut generate_benchmark = |column_count: usize, label_name: &str, row_count: usize| {
        let columns =
            (0..column_count).map(|index| FeatureColumn::new_linear(format!("x{index}"), 0.0, 1.0));
        let schema = FeatureSchema::new(columns.collect(), label_name.into()).unwrap();
        let features = (0..column_count * row_count).map(|_| rng.random_range(-100..100)).collect();
        let labels = (0..row_count).map(|index| index % 2 == 0).collect();
        Benchmark::new(schema, Benchmark::PUBLIC_SALT, features, labels).unwrap()
    };
    let [known, unknown] = [(); 2].map(|()| generate_benchmark(5, "class", 5000));
    let narrow = generate_benchmark(column_count, "fraud", 2);
    let rows = known.iter_rows().take(known_count).chain(unknown.iter_rows()).take(200);
    let format_line = |(index, row): (usize, &[i16])| {
        let cells = String::from_iter(row[..column_count].iter().map(|cell| format!("{cell},")));
        format!("{cells}{}\n", index % 2)
    };
    let lines = String::from_iter(rows.enumerate().map(format_line));
    let names = String::from_iter((0..column_count).map(|index| format!("x{index},")));
    let fixture = Fixture::with_benchmarks(vec![known, narrow]);
    fixture.write_file("approved/a", format!("{names}fraud\n{lines}"));
    fixture.process_file(1).unwrap()
}

#[test]
fn recognizes_rows_without_a_dropped_column_unless_the_other_columns_identify_no_row() {
    let event = process_narrower_file(4, 15);
    assert!(matches!(event, Event::Accepted { repeated_row_count: 15, .. }), "{event}");
    let event = process_narrower_file(1, 0);
    assert!(matches!(event, Event::Accepted { .. }), "{event}");
}

#[test]
fn a_holdout_without_a_copy_of_its_file_is_compared_under_its_own_schema() {
    let fixture = Fixture::new();
    fixture.write_rows("a", 0..100);
    fixture.process_file(0).unwrap();
    let rows = fixture.store.load_benchmark(&fixture.store.list_holdouts().unwrap()[0]).unwrap();
    let (history, path) = (fixture.lock_history(), fixture.store.get_source_path("absent"));
    assert!(!fixture.intake.inspector.has_known_rows(&history, &path, &rows).unwrap());
    history.insert_benchmark("known".into(), &rows).unwrap();
    assert!(fixture.intake.inspector.has_known_rows(&history, &path, &rows).unwrap());
}

#[test]
fn withdraws_an_approved_file_by_the_name_with_which_it_arrived() {
    let fixture = Fixture::new();
    fixture.write_rows("approved/1800000000000-a-1.csv", 0..100);
    fixture.process_file(0).unwrap();
    assert!(fixture.withdraw_holdout("1.csv").is_err());
    fixture.withdraw_holdout("a-1.csv").unwrap();
}

#[test]
fn withdraws_a_holdout_whose_fingerprint_a_backup_lacks() {
    let mut fixture = Fixture::new();
    fixture.write_rows("a", 0..100);
    fixture.process_file(0).unwrap();
    let (path, holdouts) = (fixture.directory.path().join("state"), fixture.store.list_holdouts());
    fs::remove_file(path.join(format!("history/pending/{}", holdouts.unwrap()[0].digest))).unwrap();
    drop(fixture.store);
    fixture.store = Store::open(&path).unwrap();
    fixture.withdraw_holdout("a").unwrap();
}

#[test]
fn keeps_the_rows_that_a_relative_symbolic_link_had_at_its_intake() {
    let fixture = Fixture::new();
    fixture.write_rows(".target", 0..100);
    std::os::unix::fs::symlink(".target", fixture.directory.path().join("a")).unwrap();
    assert!(matches!(fixture.process_file(0), Some(Event::Accepted { row_count: 100, .. })));
    fixture.write_rows(".target", 0..200);
    let holdout = &fixture.store.list_holdouts().unwrap()[0];
    fixture.intake.remove_holdout(&fixture.store, &fixture.lock_history(), holdout).unwrap();
    assert!(matches!(fixture.process_file(1), Some(Event::Accepted { row_count: 100, .. })));
}

#[test]
fn takes_a_complete_parquet_directory_and_no_other_directory() {
    let fixture = Fixture::new();
    for (directory, name) in
        [("a", "rows.parquet"), ("b.parquet", "_temporary"), ("c.parquet", "0"), ("d", "_SUCCESS")]
    {
        let path = fixture.directory.path().join(directory);
        fs::create_dir(&path).unwrap();
        fixture.write_file(&format!("{directory}/{name}"), String::new());
        fs::File::open(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    }
    for name in ["-c.parquet", "-d"] {
        let event = fixture.process_file(0);
        assert!(
            matches!(event, Some(Event::Refused { file_name, .. }) if file_name.ends_with(name))
        );
    }
    assert!(fixture.process_file(0).is_none());
}

#[test]
fn refuses_an_uploaded_file_that_returns_from_accepted_although_the_history_lacks_its_rows() {
    let fixture = Fixture::new();
    let file_name = "1800000000000-a";
    crate::markers::Marker::Uploaded.create_file(fixture.directory.path(), file_name).unwrap();
    fixture.write_rows(file_name, 0..100);
    assert!(matches!(fixture.process_file(0), Some(Event::Refused { .. })));
    fixture.write_rows("a", 0..100);
    assert!(matches!(fixture.process_file(0), Some(Event::Accepted { .. })));
}

#[test]
fn a_damaged_sample_is_restored_when_its_benchmark_is_read_again() {
    let population = zkpot_train::SyntheticPopulation::new(3, 8).unwrap();
    let benchmark = population.generate_benchmark(0, 1000, Benchmark::PUBLIC_SALT).unwrap();
    let fixture = Fixture::with_benchmarks(vec![benchmark.clone()]);
    let history = fixture.lock_history();
    assert!(history.find_similar_benchmark(&benchmark).unwrap().is_some());
    fs::write(fixture.directory.path().join("state/history/samples/0000000000"), [0; 64]).unwrap();
    assert_eq!(history.hide_damaged_samples().unwrap(), 1);
    fixture.intake.inspector.prepare_history(&history).unwrap();
    let description = history.find_similar_benchmark(&benchmark).unwrap();
    assert!(description.is_some(), "the sample was not restored");
}

#[test]
fn checks_a_file_although_a_fingerprint_or_a_sample_is_damaged() {
    let is_check_failing = |subdirectory: &&str| {
        let fixture = Fixture::new();
        fixture.write_rows("a", 0..100);
        assert!(matches!(fixture.process_file(0), Some(Event::Accepted { .. })));
        fixture.write_rows("b", 100..200);
        let (directory, inspector) = (fixture.directory.path(), &fixture.intake.inspector);
        let check_file = || {
            let history = crate::open_history(&directory.join("state"))?;
            inspector.prepare_history(&history)?;
            let schema_digest = inspector.benchmarks[0].get_schema().get_digest().into();
            inspector.inspect_file(&history, &directory.join("b"), schema_digest, false)
        };
        assert!(check_file().unwrap().is_ok());
        for entry in directory.join("state/history").join(subdirectory).read_dir().unwrap() {
            fs::write(entry.unwrap().path(), [0; 64]).unwrap();
        }
        check_file().is_err()
    };
    let names = Vec::from_iter(["pending", "samples"].into_iter().filter(is_check_failing));
    assert!(names.is_empty(), "the check fails on damaged files in {names:?}");
}
