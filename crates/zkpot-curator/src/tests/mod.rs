//! Tests that need no real validator.

mod comparison;
mod intake;
#[allow(dead_code, reason = "the client's tests use the other behaviours")]
#[path = "../../../zkpot-client/tests/client/mock.rs"]
mod mock;
mod publication;
mod reuse_corpus;
mod scheduled;

use std::fs;
use std::ops::Range;
use std::time::SystemTime;

use tempfile::TempDir;
use zkpot_model::{Benchmark, FeatureColumn, FeatureSchema};
use zkpot_tables::TableOptions;

use crate::store::{Holdout, Store};
use crate::withdraw::identify_holdout;
use crate::{CuratorError, Event, History, Inspector, Intake};

struct Fixture {
    intake: Intake,
    store: Store,
    directory: TempDir,
}

impl Fixture {
    /// Has two schemas, which differ in the step of their only column.
    fn new() -> Self {
        Self::with_benchmarks(Vec::from([1.0, 0.3].map(|step| {
            let column = FeatureColumn::new_linear("amount", -1000.0, step);
            let schema = FeatureSchema::new(vec![column], "fraud".into()).unwrap();
            Benchmark::new(schema, Benchmark::PUBLIC_SALT, vec![0, 1], vec![false, true]).unwrap()
        })))
    }

    fn with_benchmarks(benchmarks: Vec<Benchmark>) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let inspector = Inspector {
            benchmarks,
            table_options: TableOptions::default(),
            min_row_count: 100,
            drifting_columns: Vec::new(),
        };
        let store = Store::open(&directory.path().join("state")).unwrap();
        inspector.prepare_history(&store.lock_history().unwrap()).unwrap();
        let intake = Intake { input_directory: directory.path().to_owned(), inspector };
        intake.create_subdirectories().unwrap();
        Self { intake, store, directory }
    }

    fn lock_history(&self) -> History {
        self.store.lock_history().unwrap()
    }

    fn write_file(&self, name: &str, text: String) {
        let path = self.directory.path().join(name);
        fs::write(&path, text).unwrap();
        fs::File::open(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    }

    fn write_rows(&self, name: &str, amounts: Range<u32>) {
        let rows: String = amounts.map(|amount| format!("{amount},{}\n", amount % 2)).collect();
        self.write_file(name, format!("amount,fraud\n{rows}"));
    }

    fn move_file(&self, name: &str, source: &str, destination: &str) {
        let get_path = |subdirectory| self.directory.path().join(subdirectory).join(name);
        fs::rename(get_path(source), get_path(destination)).unwrap();
    }

    fn process_file(&self, benchmark_index: usize) -> Option<Event> {
        let schema = self.intake.inspector.benchmarks[benchmark_index].get_schema();
        self.intake.process_next_file(&self.store, schema.get_digest().into()).unwrap()
    }

    /// Stores a withdrawal as the command does.
    fn withdraw_holdout(&self, name: &str) -> Result<(), CuratorError> {
        let history = self.lock_history();
        let (digest, _) = identify_holdout(&history, self.store.get_state_directory(), name)?;
        let error = CuratorError::AlreadyReleased(name.to_owned());
        history.mark_withdrawn(digest)?.then_some(()).ok_or(error)
    }

    fn count_files(&self) -> [usize; 3] {
        ["processing", "accepted", "refused"]
            .map(|name| self.directory.path().join(name).read_dir().unwrap().count())
    }
}
