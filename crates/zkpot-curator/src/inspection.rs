//! Decides whether a labelled file is fit to be a holdout.

use std::collections::HashSet;
use std::path::Path;

use zkpot_files::FileError;
use zkpot_ledger::Digest;
use zkpot_model::{Benchmark, FeatureSchema};
use zkpot_tables::{TableOptions, read_schema_dataset};
use zkpot_train::generate_secret;

use crate::comparison::find_deviations;
use crate::history::{describe_copied_rows, project_schema};
use crate::owner::run_as_owner;
use crate::{CuratorError, History};

/// A file with a larger share of repeated rows is a mistake rather than a coincidence.
const MAX_REPEATED_PERCENT: usize = 10;
/// Columns by which more rows are known by chance do not identify a row.
const MAX_CHANCE_PERCENT: usize = MAX_REPEATED_PERCENT / 2;
const MAX_LISTED_DEVIATION_COUNT: usize = 10;

/// How files are read, and what they are compared with.
pub struct Inspector {
    /// Benchmarks that banks know. A file must resemble one of those that have the round's schema.
    pub benchmarks: Vec<Benchmark>,
    /// The options of the reader.
    pub table_options: TableOptions,
    /// A file with fewer rows is refused, because chance would decide its ranks.
    pub min_row_count: usize,
    /// The columns whose values may differ freely from the benchmarks'.
    pub drifting_columns: Vec<String>,
}

/// The part of an acceptable file that no earlier benchmark had.
pub struct NewRows {
    /// The salted rows.
    pub benchmark: Benchmark,
    /// The number of the file's other rows.
    pub repeated_row_count: usize,
}

impl Inspector {
    /// Checks the options, and keeps the rows of the benchmarks out of all later holdouts.
    pub fn prepare_history(&self, history: &History) -> Result<(), CuratorError> {
        for name in &self.drifting_columns {
            let mut columns =
                self.benchmarks.iter().flat_map(|rows| rows.get_schema().get_columns());
            if !columns.any(|column| column.name == *name) {
                return Err(CuratorError::UnknownColumn(name.clone()));
            }
        }
        let exclude_benchmarks = || history.exclude_benchmarks(&self.benchmarks);
        Ok(run_as_owner(history.get_state_directory(), exclude_benchmarks)?)
    }

    pub(crate) fn find_schema(&self, digest: Digest) -> Result<&FeatureSchema, CuratorError> {
        let mut schemas = self.benchmarks.iter().map(Benchmark::get_schema);
        schemas
            .find(|schema| schema.get_digest() == digest.0)
            .ok_or(CuratorError::MissingSchema(digest))
    }

    /// Returns the new rows at `path`, or why the file is refused. With `is_approved`, it skips
    /// the statistical comparisons, which can be wrong.
    pub fn inspect_file(
        &self,
        history: &History,
        path: &Path,
        schema_digest: Digest,
        is_approved: bool,
    ) -> Result<Result<NewRows, String>, CuratorError> {
        let schema = self.find_schema(schema_digest)?;
        let rows = match self.read_rows(path, schema) {
            Ok(rows) => rows,
            Err(message) => return Ok(Err(message)),
        };
        let (row_count, min_row_count) = (rows.get_row_count(), self.min_row_count);
        if row_count < min_row_count {
            return Ok(Err(format!("it has {row_count} rows, but --min-rows is {min_row_count}")));
        }
        let repeated_flags = self.find_rows(history, path, &rows, History::find_repeated_rows)?;
        match select_new_rows(&rows, &repeated_flags) {
            Ok(new_rows) if !is_approved => {
                let message = self.describe_deviations(history, &new_rows.benchmark)?;
                Ok(message.map_or(Ok(new_rows), Err))
            }
            result => Ok(result),
        }
    }

    /// Returns whether banks may know a row of `holdout`, which was read from the file at `path`.
    pub(crate) fn has_known_rows(
        &self,
        history: &History,
        path: &Path,
        holdout: &Benchmark,
    ) -> Result<bool, FileError> {
        if history.find_known_rows(holdout)?.contains(&true) {
            return Ok(true);
        }
        // Release 0.3 kept no copy of a file.
        if history.list_schemas()?.len() == 1 || !path.exists() {
            return Ok(false);
        }
        let Ok(rows) = self.read_rows(path, holdout.get_schema()) else { return Ok(true) };
        let known_flags = self.find_rows(history, path, &rows, History::find_known_rows)?;
        let new_rows = rows.iter_rows().zip(known_flags).filter(|(_, is_known)| !is_known);
        let new_rows: HashSet<_> = new_rows.map(|(row, _)| row).collect();
        Ok(!holdout.iter_rows().all(|row| new_rows.contains(row)))
    }

    /// Returns for each of the `rows` at `path` whether `find_flags` finds it under any schema.
    fn find_rows(
        &self,
        history: &History,
        path: &Path,
        rows: &Benchmark,
        find_flags: fn(&History, &Benchmark) -> Result<Vec<bool>, FileError>,
    ) -> Result<Vec<bool>, FileError> {
        let (schema, mut flags) = (rows.get_schema(), find_flags(history, rows)?);
        let read_rows = |other: &_| self.read_columns(path, other, schema.get_label_name()).ok();
        // A row has other features under another schema, but banks know its label all the same.
        for other_schema in history.list_schemas()?.iter().filter(|other| *other != schema) {
            let mut variants = Vec::from_iter(read_rows(other_schema));
            if let Some(projected) =
                project_schema(other_schema, schema).as_ref().and_then(read_rows)
                && history.count_chance_matches(&projected)? * 100
                    <= projected.get_row_count() * MAX_CHANCE_PERCENT
            {
                variants.push(projected);
            }
            for other_rows in variants {
                let other_flags = find_flags(history, &other_rows)?;
                flags.iter_mut().zip(other_flags).for_each(|(flag, other)| *flag |= other);
            }
        }
        Ok(flags)
    }

    fn describe_deviations(
        &self,
        history: &History,
        rows: &Benchmark,
    ) -> Result<Option<String>, CuratorError> {
        let benchmarks =
            self.benchmarks.iter().filter(|other| other.get_schema() == rows.get_schema());
        let lists =
            benchmarks.map(|expected| find_deviations(expected, rows, &self.drifting_columns));
        let find_copy =
            || self.benchmarks.iter().find_map(|known| describe_copied_rows(known, rows));
        let mut deviations =
            Vec::from_iter(history.find_similar_benchmark(rows)?.or_else(find_copy));
        deviations.extend(lists.min_by_key(Vec::len).unwrap_or_default());
        if deviations.len() > MAX_LISTED_DEVIATION_COUNT {
            let unlisted_count = deviations.drain(MAX_LISTED_DEVIATION_COUNT..).count();
            deviations.push(format!("{unlisted_count} more columns differ"));
        }
        let text = deviations.join("; ");
        Ok((!text.is_empty())
            .then(|| format!("{text}. If the file is right, move it into approved/")))
    }

    pub(crate) fn read_rows(
        &self,
        path: &Path,
        schema: &FeatureSchema,
    ) -> Result<Benchmark, String> {
        self.read_columns(path, schema, schema.get_label_name())
    }

    fn read_columns(
        &self,
        path: &Path,
        schema: &FeatureSchema,
        label_name: &str,
    ) -> Result<Benchmark, String> {
        let (dataset, _) = read_schema_dataset(path, schema, label_name, &self.table_options)
            .map_err(|error| error.kind.to_string())?;
        dataset.to_benchmark(schema, Benchmark::PUBLIC_SALT).map_err(|error| error.to_string())
    }
}

fn select_new_rows(rows: &Benchmark, repeated_flags: &[bool]) -> Result<NewRows, String> {
    let row_count = rows.get_row_count();
    let row_indexes = Vec::from_iter((0..row_count).filter(|&index| !repeated_flags[index]));
    let labels = Vec::from_iter(row_indexes.iter().map(|&index| rows.get_labels()[index]));
    let repeated_row_count = row_count - labels.len();
    if repeated_row_count * 100 > row_count * MAX_REPEATED_PERCENT {
        return Err(format!(
            "{repeated_row_count} of its {row_count} rows were in earlier benchmarks, over the \
             limit of {MAX_REPEATED_PERCENT}%"
        ));
    }
    if !(labels.contains(&true) && labels.contains(&false)) {
        return Err("all of its new rows have the same label".to_owned());
    }
    let benchmark = rows.select_rows(&row_indexes, generate_secret());
    Ok(NewRows { benchmark: benchmark.map_err(|error| error.to_string())?, repeated_row_count })
}
