//! The native part of `zkpot.Benchmark`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use pyo3::prelude::*;
use zkpot_bank::creation::{SchemaSource, ScoringRows, create_benchmark};
use zkpot_client::prepare_output_path;
use zkpot_files::{FileFormat, IfExists};
use zkpot_tables::{check_input_columns, match_features};
use zkpot_train::list_original_rows;

use crate::errors::Error;
use crate::execution::run_blocking;
use crate::model::Model;
use crate::rows::{RowArguments, Rows};
use crate::to_json;

/// The texts of each categorical column.
type ColumnCategories = Vec<Option<Vec<String>>>;

#[pyclass(frozen, module = "zkpot._native")]
pub struct Benchmark(pub Arc<ScoringRows>);

#[pymethods]
impl Benchmark {
    /// Returns the benchmark and its report.
    #[staticmethod]
    fn create(
        py: Python,
        rows: RowArguments,
        schema_from: Option<&Self>,
        is_holdout: bool,
    ) -> PyResult<(Self, String)> {
        let rows = Rows::new(rows)?;
        let schema = schema_from.map(|template| template.0.benchmark.get_schema().clone());
        run_blocking(py, move || {
            let source = SchemaSource::new(schema.as_ref(), rows.label_name.as_deref())
                .ok_or_else(|| Error::from_input("label_column is required without schema_from"))?;
            let (benchmark, report) =
                rows.read_with(|path| create_benchmark(path, source, is_holdout, &rows.options))?;
            Ok((Self(benchmark.into()), to_json(&report)))
        })
    }

    #[staticmethod]
    fn load(py: Python, path: PathBuf) -> PyResult<Self> {
        run_blocking(py, move || Ok(Self(ScoringRows::read_benchmark(&path)?.into())))
    }

    fn save(&self, py: Python, path: PathBuf) -> PyResult<()> {
        let rows = Arc::clone(&self.0);
        run_blocking(py, move || {
            let stored = zkpot_model::Benchmark::read_file(&path);
            if stored.is_ok_and(|stored| stored.get_digest() == rows.benchmark.get_digest()) {
                return Ok(());
            }
            prepare_output_path(&path)?;
            Ok(rows.write_benchmark(&path, IfExists::Fail)?)
        })
    }

    /// Returns the unrounded or estimated rows as native `f64` values in row-major order, and the
    /// texts that categorical cells index. The estimate is the one on which `model` is evaluated.
    fn list_original_rows(
        &self,
        py: Python,
        model: Option<&Model>,
    ) -> PyResult<(Vec<u8>, ColumnCategories)> {
        let model_file = model.map(|model| Arc::clone(&model.file));
        let rows = Arc::clone(&self.0);
        run_blocking(py, move || {
            let source = model_file.as_ref().map(|file| file.get_source_model());
            let (values, categories) =
                list_original_rows(&rows.benchmark, rows.original_values.as_ref(), source);
            let bytes = values.iter().flat_map(|value| value.to_ne_bytes()).collect();
            Ok((bytes, categories))
        })
    }

    /// Refuses `input_columns` that give one of `feature_names` another column than that of its name.
    fn check_input_columns(
        &self,
        feature_names: Vec<String>,
        input_columns: Vec<String>,
    ) -> PyResult<()> {
        let result = check_input_columns(&self.get_feature_names(), &feature_names, &input_columns);
        Ok(result.map_err(Error::from_input)?)
    }

    /// Returns the index of the column to which an import binds the feature `name`.
    fn find_column(&self, name: String) -> Option<usize> {
        self.find_columns(vec![name])[0]
    }

    /// Equals `find_column` for all features of one model, of which no two share a column.
    fn find_columns(&self, names: Vec<String>) -> Vec<Option<usize>> {
        match_features(&self.get_feature_names(), &names)
    }

    #[getter]
    fn is_estimated(&self) -> bool {
        self.0.is_estimated()
    }

    #[getter]
    fn get_digest(&self) -> String {
        hex::encode(self.0.benchmark.get_digest())
    }

    #[getter]
    fn get_categories(&self) -> BTreeMap<&str, &[String]> {
        let columns = self.0.benchmark.get_schema().get_columns().iter();
        columns
            .filter_map(|column| Some((column.name.as_str(), column.get_categories()?)))
            .collect()
    }

    #[getter]
    fn get_row_count(&self) -> usize {
        self.0.benchmark.get_row_count()
    }

    #[getter]
    fn get_feature_names(&self) -> Vec<&str> {
        let columns = self.0.benchmark.get_schema().get_columns();
        columns.iter().map(|column| column.name.as_str()).collect()
    }
}
