//! Turns the files of the input directory into stored holdouts.
//!
//! A file moves to `processing/`, and from there to `accepted/` or `refused/`. After a kill, a file
//! in `processing/` has been accepted exactly if the database lists it.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use zkpot_client::get_time_ms;
use zkpot_files::{Access, FileError, create_directory};
use zkpot_ledger::Digest;
use zkpot_model::{Benchmark, FeatureSchema};
use zkpot_train::generate_secret;
use zkpot_train::table::{TableOptions, read_schema_dataset};

use crate::store::{Holdout, Store};
use crate::{CuratorError, Event};

const PROCESSING_DIRECTORY: &str = "processing";
const ACCEPTED_DIRECTORY: &str = "accepted";
const REFUSED_DIRECTORY: &str = "refused";
/// A file that was modified more recently may still be being written.
const MIN_FILE_AGE: Duration = Duration::from_secs(2);
const TEMPORARY_SUFFIXES: [&str; 4] = [".tmp", ".part", ".partial", ".filepart"];
/// A file with a larger share of repeated rows is a mistake rather than a coincidence.
const MAX_REPEATED_PERCENT: usize = 10;
/// Leaves room for the prefix within the 255 bytes of a file name.
const MAX_NAME_LENGTH: usize = 200;

/// Where the labelled files are, and how to read them.
#[derive(Debug)]
pub struct Intake {
    /// The directory into which new files are moved.
    pub input_directory: PathBuf,
    /// The feature schemas that rounds may ask for.
    pub schemas: Vec<FeatureSchema>,
    /// The options of the reader.
    pub table_options: TableOptions,
    /// A file with fewer rows is refused, because chance would decide its ranks.
    pub min_row_count: usize,
}

impl Intake {
    pub(crate) fn create_subdirectories(&self) -> Result<(), FileError> {
        fs::read_dir(&self.input_directory).map_err(attach_path(&self.input_directory))?;
        [PROCESSING_DIRECTORY, ACCEPTED_DIRECTORY, REFUSED_DIRECTORY].iter().try_for_each(|name| {
            let path = self.input_directory.join(name);
            create_directory(&path, Access::OwnerOnly).map_err(attach_path(&path))
        })
    }

    pub(crate) fn find_schema(&self, digest: Digest) -> Result<&FeatureSchema, CuratorError> {
        let schema = self.schemas.iter().find(|schema| schema.get_digest() == digest.0);
        schema.ok_or(CuratorError::MissingSchema(digest))
    }

    /// Accepts or refuses the file with the first name, and returns `None` if there is none.
    pub(crate) fn process_next_file(
        &self,
        store: &Store,
        schema_digest: Digest,
    ) -> Result<Option<Event>, CuratorError> {
        let schema = self.find_schema(schema_digest)?;
        self.archive_accepted_files(store)?;
        let Some(file_name) = self.claim_next_file()? else { return Ok(None) };
        let path = self.get_path(PROCESSING_DIRECTORY, &file_name);
        let (benchmark, repeated_row_count) = match self.read_new_rows(store, &path, schema)? {
            Ok(rows) => rows,
            Err(message) => {
                move_file(&path, &self.get_path(REFUSED_DIRECTORY, &file_name))?;
                return Ok(Some(Event::Refused { file_name, message }));
            }
        };
        let (digest, row_count) = (benchmark.get_digest().into(), benchmark.get_row_count());
        let later_numbers = store.list_holdouts()?.into_iter().map(|h| h.sequence_number + 1);
        let sequence_number = later_numbers.max().unwrap_or(0);
        let holdout = Holdout {
            file_name,
            digest,
            schema_digest,
            sequence_number,
            announcement_round: 0,
            is_exposed: false,
        };
        store.insert_holdout(&holdout, &benchmark)?;
        self.archive_accepted_files(store)?;
        Ok(Some(Event::Accepted {
            file_name: holdout.file_name,
            digest,
            row_count,
            repeated_row_count,
        }))
    }

    /// Moves the files of stored holdouts out of `processing/`.
    pub(crate) fn archive_accepted_files(&self, store: &Store) -> Result<(), CuratorError> {
        for Holdout { file_name, .. } in store.list_holdouts()? {
            self.move_if_present(&file_name, PROCESSING_DIRECTORY, ACCEPTED_DIRECTORY)?;
        }
        Ok(())
    }

    /// Removes the unexposed `holdout`, so that its file is read again.
    pub(crate) fn withdraw_holdout(
        &self,
        store: &Store,
        holdout: &Holdout,
    ) -> Result<(), CuratorError> {
        self.move_if_present(&holdout.file_name, ACCEPTED_DIRECTORY, PROCESSING_DIRECTORY)?;
        Ok(store.remove_holdout(holdout)?)
    }

    /// Returns the name of a file in `processing/`, after moving a new one there if it is empty.
    fn claim_next_file(&self) -> Result<Option<String>, FileError> {
        let get_name =
            |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        if let Some(path) = find_first_file(&self.input_directory.join(PROCESSING_DIRECTORY))? {
            return Ok(Some(get_name(&path)));
        }
        let Some(path) = find_first_file(&self.input_directory)? else { return Ok(None) };
        let name = get_name(&path);
        let suffix = &name[name.ceil_char_boundary(name.len().saturating_sub(MAX_NAME_LENGTH))..];
        let file_name = format!("{}-{suffix}", get_time_ms());
        move_file(&path, &self.get_path(PROCESSING_DIRECTORY, &file_name))?;
        Ok(Some(file_name))
    }

    /// Returns the salted benchmark of the new rows at `path` with the number of the other rows, or
    /// why the file is refused.
    fn read_new_rows(
        &self,
        store: &Store,
        path: &Path,
        schema: &FeatureSchema,
    ) -> Result<Result<(Benchmark, usize), String>, CuratorError> {
        let rows = match self.read_rows(path, schema) {
            Ok(rows) => rows,
            Err(message) => return Ok(Err(message)),
        };
        let (row_count, min_row_count) = (rows.get_row_count(), self.min_row_count);
        if row_count < min_row_count {
            return Ok(Err(format!("it has {row_count} rows, but --min-rows is {min_row_count}")));
        }
        let mut repeated_flags = store.find_repeated_rows(&rows)?;
        // A row has other features under another schema, but banks know its label all the same.
        for other_schema in self.schemas.iter().filter(|other| *other != schema) {
            let Ok(other_rows) = self.read_rows(path, other_schema) else { continue };
            let other_flags = store.find_repeated_rows(&other_rows)?;
            repeated_flags.iter_mut().zip(other_flags).for_each(|(flag, other)| *flag |= other);
        }
        Ok(select_new_rows(&rows, &repeated_flags))
    }

    fn read_rows(&self, path: &Path, schema: &FeatureSchema) -> Result<Benchmark, String> {
        let (dataset, _) =
            read_schema_dataset(path, schema, schema.get_label_name(), &self.table_options)
                .map_err(|error| error.kind.to_string())?;
        dataset.to_benchmark(schema, Benchmark::PUBLIC_SALT).map_err(|error| error.to_string())
    }

    fn move_if_present(
        &self,
        file_name: &str,
        source: &str,
        destination: &str,
    ) -> Result<(), FileError> {
        let path = self.get_path(source, file_name);
        if path.exists() {
            move_file(&path, &self.get_path(destination, file_name))
        } else {
            Ok(())
        }
    }

    fn get_path(&self, subdirectory: &str, file_name: &str) -> PathBuf {
        self.input_directory.join(subdirectory).join(file_name)
    }
}

fn select_new_rows(
    rows: &Benchmark,
    repeated_flags: &[bool],
) -> Result<(Benchmark, usize), String> {
    let row_indexes =
        Vec::from_iter((0..rows.get_row_count()).filter(|&index| !repeated_flags[index]));
    let labels = Vec::from_iter(row_indexes.iter().map(|&index| rows.get_labels()[index]));
    let (row_count, repeated_count) = (rows.get_row_count(), rows.get_row_count() - labels.len());
    if repeated_count * 100 > row_count * MAX_REPEATED_PERCENT {
        return Err(format!(
            "{repeated_count} of its {row_count} rows were in earlier benchmarks, over the limit of \
             {MAX_REPEATED_PERCENT}%"
        ));
    }
    if !(labels.contains(&true) && labels.contains(&false)) {
        return Err("all of its new rows have the same label".to_owned());
    }
    let benchmark = rows.select_rows(&row_indexes, generate_secret());
    Ok((benchmark.map_err(|error| error.to_string())?, repeated_count))
}

/// Returns the complete regular file with the first name.
fn find_first_file(directory: &Path) -> Result<Option<PathBuf>, FileError> {
    let is_complete = |entry: &fs::DirEntry| {
        let name = entry.file_name().to_string_lossy().into_owned();
        let is_temporary =
            name.starts_with('.') || TEMPORARY_SUFFIXES.iter().any(|suffix| name.ends_with(suffix));
        !is_temporary
            && entry.metadata().is_ok_and(|metadata| {
                let age = metadata.modified().ok().and_then(|time| time.elapsed().ok());
                metadata.is_file() && age.is_none_or(|age| age >= MIN_FILE_AGE)
            })
    };
    let entries = fs::read_dir(directory).map_err(attach_path(directory))?;
    Ok(entries.flatten().filter(is_complete).map(|entry| entry.path()).min())
}

fn move_file(source: &Path, destination: &Path) -> Result<(), FileError> {
    fs::rename(source, destination).map_err(attach_path(source))
}

pub(crate) fn attach_path(path: &Path) -> impl FnOnce(io::Error) -> FileError {
    |error| FileError { path: path.to_owned(), kind: error.into() }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::time::SystemTime;

    use tempfile::TempDir;
    use zkpot_model::FeatureColumn;

    use super::*;

    struct Fixture {
        intake: Intake,
        store: Store,
        directory: TempDir,
    }

    impl Fixture {
        /// Has two schemas, which differ in the step of their only column.
        fn new() -> Self {
            let directory = tempfile::tempdir().unwrap();
            let schemas = Vec::from([1.0, 0.3].map(|step| {
                let column = FeatureColumn::new_linear("amount", -1000.0, step);
                FeatureSchema::new(vec![column], "fraud".into()).unwrap()
            }));
            let input_directory = directory.path().to_owned();
            let intake = Intake {
                input_directory,
                schemas,
                table_options: TableOptions::default(),
                min_row_count: 100,
            };
            intake.create_subdirectories().unwrap();
            Self {
                intake,
                store: Store::open(&directory.path().join(".store")).unwrap(),
                directory,
            }
        }

        fn write_rows(&self, name: &str, amounts: Range<u32>) {
            let rows: String = amounts.map(|amount| format!("{amount},{}\n", amount % 2)).collect();
            let path = self.directory.path().join(name);
            fs::write(&path, format!("amount,fraud\n{rows}")).unwrap();
            fs::File::open(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        }

        fn process_file(&self, schema_index: usize) -> Option<Event> {
            let schema_digest = self.intake.schemas[schema_index].get_digest().into();
            self.intake.process_next_file(&self.store, schema_digest).unwrap()
        }

        fn count_files(&self) -> [usize; 3] {
            [PROCESSING_DIRECTORY, ACCEPTED_DIRECTORY, REFUSED_DIRECTORY]
                .map(|name| self.directory.path().join(name).read_dir().unwrap().count())
        }
    }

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
        assert!(
            events.iter().zip(expected).all(|(event, text)| event.contains(text)),
            "{events:?}"
        );
        let second =
            fixture.store.load_benchmark(&fixture.store.list_holdouts().unwrap()[1]).unwrap();
        assert_eq!((second.is_salted(), second.get_features()[0]), (true, 1100));
        assert_eq!(fixture.count_files(), [0, 2, 3]);
    }

    #[test]
    fn recognizes_rows_under_a_schema_that_a_later_start_omits() {
        let mut fixture = Fixture::new();
        let Fixture { intake, store, .. } = &mut fixture;
        let [old_digest, new_digest] = [0, 1].map(|i| intake.schemas[i].get_digest().into());
        store.add_schemas(&intake.schemas[..1]).unwrap();
        intake.schemas = store.add_schemas(&intake.schemas[1..]).unwrap();
        let events = [("a", old_digest), ("b", new_digest)].map(|(name, digest)| {
            fixture.write_rows(name, 0..100);
            fixture.intake.process_next_file(&fixture.store, digest).unwrap().unwrap()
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
            let lines =
                indexes.map(|index| format!("{},debit,{}\n", 1.1f64.powi(index), index % 2));
            let path = fixture.directory.path().join(name);
            fs::write(
                &path,
                format!("amount,card,fraud\n{}{extra_line}", String::from_iter(lines)),
            )
            .unwrap();
            fs::File::open(&path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
            path
        };
        let options =
            TableOptions { categorical_columns: vec!["card".into()], ..TableOptions::default() };
        let (dataset, _) =
            zkpot_train::table::read_dataset(&write_table("a", 0..200, ""), "fraud", &options)
                .unwrap();
        write_table("b", 195..300, ",credit,1\n");
        let new_rows = write_table(".new", 200..300, ",credit,1\n");
        fixture.intake.schemas = vec![dataset.fit_schema().unwrap()];
        fixture.process_file(0).zip(fixture.process_file(0)).unwrap();

        let holdout =
            fixture.store.load_benchmark(&fixture.store.list_holdouts().unwrap()[1]).unwrap();
        let expected = fixture.intake.read_rows(&new_rows, &fixture.intake.schemas[0]).unwrap();
        assert_eq!(
            (holdout.get_features(), holdout.get_fractions()),
            (expected.get_features(), expected.get_fractions())
        );
        assert_eq!(holdout.get_fractions().len(), 101);
        let last_row = holdout.iter_rows().last().unwrap();
        assert_eq!(
            last_row,
            [zkpot_model::MISSING_CODE, zkpot_model::OTHER_CATEGORY_CODE]
                .map(zkpot_model::to_feature)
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
        fixture
            .intake
            .move_if_present(&file_name, ACCEPTED_DIRECTORY, PROCESSING_DIRECTORY)
            .unwrap();
        assert!(fixture.process_file(0).is_none());
        assert_eq!(
            (fixture.store.list_holdouts().unwrap().len(), fixture.count_files()),
            (1, [0, 1, 0])
        );
    }

    #[test]
    fn reads_a_withdrawn_file_again_under_another_schema() {
        let fixture = Fixture::new();
        fixture.write_rows("a", 0..100);
        fixture.process_file(0).unwrap();
        let holdout = &fixture.store.list_holdouts().unwrap()[0];
        fixture.intake.withdraw_holdout(&fixture.store, holdout).unwrap();
        assert!(matches!(fixture.process_file(1), Some(Event::Accepted { row_count: 100, .. })));
    }
}
