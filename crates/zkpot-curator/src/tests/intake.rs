//! The path of a file through the directories, and exact repetitions of rows.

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
        zkpot_train::table::read_dataset(&write_table(".a", 0..200, ""), "fraud", &options)
            .unwrap();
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
    let (history, mut holdouts) = (fixture.lock_history(), fixture.store.list_holdouts().unwrap());
    holdouts.sort_by_key(|holdout| holdout.sequence_number);
    assert!(history.begin_release(holdouts[2].digest).unwrap());
    assert!(matches!(history.withdraw_holdout("releasing"), Err(CuratorError::AlreadyReleased(_))));
    assert!(matches!(history.withdraw_holdout("other"), Err(CuratorError::UnknownHoldout(_))));
    for (holdout, name) in holdouts.into_iter().zip(["secret", "exposed"]) {
        history.withdraw_holdout(name).unwrap();
        assert!(!history.begin_release(holdout.digest).unwrap());
        let holdout = Holdout { is_exposed: name == "exposed", ..holdout };
        fixture.intake.remove_holdout(&fixture.store, &history, &holdout).unwrap();
    }
    drop(history);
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
