//! Quantizes labelled rows into a benchmark.

use std::fmt;
use std::path::Path;

use serde::Serialize;
use zkpot_model::{Benchmark, FeatureColumn, FeatureSchema};
use zkpot_tables::{OriginalValues, TableOptions, read_dataset, read_schema_dataset};
use zkpot_train::generate_secret;

use super::{CreationError, ScoringRows, TableReport};

/// The label column of a new benchmark, and the feature schema that it reuses, if any.
#[derive(Clone, Copy)]
pub struct SchemaSource<'a> {
    schema: Option<&'a FeatureSchema>,
    label_name: &'a str,
}

impl<'a> SchemaSource<'a> {
    /// The default `label_name` is that of `schema`. Returns `None` if both are absent.
    pub fn new(schema: Option<&'a FeatureSchema>, label_name: Option<&'a str>) -> Option<Self> {
        Some(Self { schema, label_name: label_name.or(schema.map(FeatureSchema::get_label_name))? })
    }
}

/// Reads the rows at `path`, and quantizes them by the schema of `source`, or else by a new one.
pub fn create_benchmark(
    path: &Path,
    source: SchemaSource,
    is_holdout: bool,
    options: &TableOptions,
) -> Result<(ScoringRows, BenchmarkReport), CreationError> {
    let (schema, dataset, summary) = if let Some(schema) = source.schema {
        let (dataset, summary) = read_schema_dataset(path, schema, source.label_name, options)?;
        (schema.clone(), dataset, summary)
    } else {
        let (dataset, summary) = read_dataset(path, source.label_name, options)?;
        (dataset.fit_schema()?, dataset, summary)
    };
    let salt = if is_holdout { generate_secret() } else { Benchmark::PUBLIC_SALT };
    let (benchmark, original_values) = dataset.into_benchmark(schema, salt)?;
    let schema = benchmark.get_schema();
    let list_names = |is_listed: fn(&FeatureColumn) -> bool| {
        let columns = schema.get_columns().iter().filter(|column| is_listed(column));
        columns.map(|column| column.name.clone()).collect()
    };
    let report = BenchmarkReport {
        data: TableReport::from_benchmark(&benchmark, summary),
        constant_columns: list_names(|column| {
            column.step == 0.0 && column.get_categories().is_none()
        }),
        categorical_columns: list_names(|column| column.get_categories().is_some()),
        heavy_tailed_columns: list_names(FeatureColumn::has_fractions),
        is_holdout,
        digest: hex::encode(benchmark.get_digest()),
        schema_digest: hex::encode(schema.get_digest()),
        output: None,
        values_output: None,
    };
    // No bank imports against a secret benchmark, so its rows get no second copy.
    let original_values = (!is_holdout).then_some(original_values);
    Ok((ScoringRows { benchmark, original_values }, report))
}

/// What [`create_benchmark`] has read and made.
#[derive(Serialize)]
pub struct BenchmarkReport {
    #[serde(flatten)]
    data: TableReport,
    constant_columns: Vec<String>,
    categorical_columns: Vec<String>,
    heavy_tailed_columns: Vec<String>,
    is_holdout: bool,
    digest: String,
    schema_digest: String,
    output: Option<String>,
    values_output: Option<String>,
}

impl BenchmarkReport {
    /// Adds the files that [`ScoringRows::write_benchmark`] has written for `path`.
    pub fn with_output(self, path: &Path) -> Self {
        let values_path = (!self.is_holdout).then(|| OriginalValues::get_path(path));
        Self {
            output: Some(path.display().to_string()),
            values_output: values_path.map(|path| path.display().to_string()),
            ..self
        }
    }
}

impl fmt::Display for BenchmarkReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.data)?;
        for (kind, names) in [
            ("Categorical columns", &self.categorical_columns),
            ("Heavy-tailed columns, stored with 30 bits", &self.heavy_tailed_columns),
            ("Constant columns, which networks ignore", &self.constant_columns),
        ] {
            if !names.is_empty() {
                writeln!(formatter, "{kind}: {names:?}")?;
            }
        }
        let kind = if self.is_holdout { "holdout" } else { "public" };
        if let Some(path) = &self.output {
            writeln!(formatter, "Wrote the {kind} benchmark {path}")?;
        }
        if let Some(path) = &self.values_output {
            writeln!(
                formatter,
                "Wrote its unrounded values, which `model import` checks against, to {path}"
            )?;
        }
        writeln!(formatter, "Digest:        {}", self.digest)?;
        writeln!(formatter, "Schema digest: {}", self.schema_digest)
    }
}
