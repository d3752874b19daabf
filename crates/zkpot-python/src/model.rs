//! The native part of `zkpot.Model`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use pyo3::prelude::*;
use zkpot_bank::creation::{CreationError, ModelInputs, ModelReport, NewModel};
use zkpot_bank::{Passphrase, have_equal_parameters, read_model_file_with_keyring};
use zkpot_client::prepare_output_path;
use zkpot_files::{FileError, FileErrorKind, FileFormat, IfExists, describe_io};
use zkpot_import::{ImportOptions, import_model};
use zkpot_train::ModelFile;

use crate::benchmark::Benchmark;
use crate::errors::Error;
use crate::execution::run_blocking;
use crate::rows::{RowArguments, Rows};
use crate::secrets::create_keyring;
use crate::to_json;

type ColumnTexts = Vec<Vec<String>>;

/// The attributes of `zkpot._exporters.ExportedModel`.
#[derive(FromPyObject)]
struct ExportedModel {
    content: Vec<u8>,
    input_columns: Vec<String>,
    positive_label: Option<String>,
    classes: Option<[String; 2]>,
}

/// The attributes of `zkpot._exporters.TrainingFacts`.
#[derive(FromPyObject)]
struct TrainingFacts {
    categories: BTreeMap<String, Option<Vec<String>>>,
    missing_categories: BTreeMap<String, Option<String>>,
    missing_value: Option<f64>,
    is_validation_label_stated: bool,
}

#[derive(Clone)]
#[pyclass(frozen, module = "zkpot._native")]
pub struct Model {
    pub file: Arc<ModelFile>,
    /// The passphrase of the model's file, which every copy gets too.
    passphrase: Option<Passphrase>,
    /// Whether the model has been loaded or saved.
    has_file: bool,
    /// The files that `save` has created for this model. It is `None` if the seed came from a file
    /// or has been given to a bank, because a ledger may then have registered it.
    created_files: Option<Vec<CreatedFile>>,
}

#[derive(Clone)]
struct CreatedFile {
    /// It is absolute, because the working directory can change.
    path: PathBuf,
    passphrase: Option<Passphrase>,
}

impl CreatedFile {
    fn write_model(&self, model: &ModelFile, if_exists: IfExists) -> Result<(), FileError> {
        match &self.passphrase {
            Some(passphrase) => passphrase.write_file(model, &self.path, if_exists),
            None => model.write_file(&self.path, if_exists),
        }
    }

    /// Writes `model` to the first free path among `PATH.replaced-1`, `PATH.replaced-2` and so on.
    fn write_backup(&self, model: &ModelFile) -> Result<(), FileError> {
        (1u64..)
            .map(|n| self.path.with_added_extension(format!("replaced-{n}")))
            .filter(|path| !path.exists())
            .map(|path| Self { path, ..self.clone() }.write_model(model, IfExists::Fail))
            // Another thread or process may create the path after the check.
            .find(|result| {
                !matches!(result, Err(FileError { kind: FileErrorKind::AlreadyExists, .. }))
            })
            .expect("the range is unbounded")
    }

    /// Returns whether the file still holds `model`, and is encrypted as it was.
    fn has_model(&self, model: &ModelFile) -> Result<bool, Error> {
        let stored = match (ModelFile::read_file(&self.path).ok(), &self.passphrase) {
            (stored, None) => stored,
            (Some(_), Some(_)) => None,
            (None, Some(passphrase)) => {
                let keyring = create_keyring(None)?;
                keyring.add_passphrase(passphrase.clone());
                read_model_file_with_keyring(&self.path, &keyring).ok()
            }
        };
        Ok(stored.is_some_and(|stored| stored.get_private_model() == model.get_private_model()))
    }
}

impl Model {
    /// Returns the model, after making `bank` encrypt its copies if the model's file is encrypted.
    /// Without a file, the copy is a new model, which a passphrase file encrypts.
    pub fn share_with(&self, bank: &zkpot_bank::Bank) -> Result<Arc<ModelFile>, Error> {
        let keyring = bank.get_session().get_keyring();
        if let Some(passphrase) = &self.passphrase {
            keyring.add_passphrase(passphrase.clone());
        } else if !self.has_file
            && !keyring.has_passphrase()
            && let Some(passphrase) = keyring.read_passphrase_file()?
        {
            keyring.add_passphrase(passphrase);
        }
        Ok(Arc::clone(&self.file))
    }

    /// Returns whether no ledger can know the seed, unless another program has sent a saved file.
    pub fn is_seed_new(&self) -> bool {
        self.created_files.is_some()
    }

    /// Returns `file`, which differs at most in its seed, as a model with the same passphrase. The
    /// files that `save` has created get that seed too, because no round would admit their own.
    /// Each gets a backup first, because another program may have registered it on another ledger.
    pub fn replace_file(&self, file: ModelFile) -> Result<Self, Error> {
        if file.get_private_model() != self.file.get_private_model() {
            for created in self.created_files.iter().flatten() {
                if created.has_model(&self.file)? {
                    created.write_backup(&self.file)?;
                    created.write_model(&file, IfExists::Replace)?;
                }
            }
        }
        Ok(Self { file: file.into(), created_files: None, ..self.clone() })
    }
}

#[pymethods]
impl Model {
    /// Returns the model, its report, the `validation` rows, and its categories for each column.
    #[staticmethod]
    #[allow(clippy::too_many_arguments, reason = "they are the parameters of `from_estimator`")]
    fn create(
        py: Python,
        exported: ExportedModel,
        facts: TrainingFacts,
        benchmark: &Benchmark,
        threshold: Option<f64>,
        validation: Option<RowArguments>,
        metric: Option<&str>,
        weight_bits: Option<i64>,
    ) -> PyResult<(Self, String, Option<Benchmark>, ColumnTexts)> {
        let ExportedModel { content, input_columns, positive_label, classes } = exported;
        let threshold =
            threshold.map(|value| parse_parameter("threshold", &value.to_string())).transpose()?;
        let TrainingFacts {
            categories,
            missing_categories,
            missing_value,
            is_validation_label_stated,
        } = facts;
        let options = ImportOptions {
            input_columns,
            positive_label,
            classes,
            threshold,
            categories,
            missing_categories,
            missing_value,
            iteration_count: None,
        };
        let validation = validation.map(Rows::new).transpose()?;
        let mut inputs = ModelInputs::new(Arc::clone(&benchmark.0));
        inputs.metric = metric.map(|text| parse_parameter("metric", text)).transpose()?;
        inputs.weight_bits = weight_bits
            .map(|bits| parse_parameter("weight_bits", &bits.to_string()))
            .transpose()?;
        run_blocking(py, move || {
            let model =
                import_model(&content, inputs.get_schema(), &options).map_err(Error::from_input)?;
            if let Some(rows) = validation {
                let label_name = rows.label_name.as_deref();
                let model = Some(&model).filter(|_| !is_validation_label_stated);
                rows.read_with(|path| {
                    inputs.read_validation_rows(path, label_name, &rows.options, model)
                })?;
            }
            let validation_rows = inputs.get_validation_rows().map(Benchmark);
            let texts = model.categories.texts.clone();
            let (model_file, report) = inputs.create_model(NewModel::Imported(model.into()))?;
            Ok((
                Self {
                    file: model_file.into(),
                    passphrase: None,
                    has_file: false,
                    created_files: Some(Vec::new()),
                },
                to_json(&report),
                validation_rows,
                texts,
            ))
        })
    }

    #[staticmethod]
    fn load(py: Python, path: PathBuf, passphrase: Option<String>) -> PyResult<Self> {
        let keyring = create_keyring(passphrase)?;
        run_blocking(py, move || {
            let file = read_model_file_with_keyring(&path, &keyring)?.into();
            Ok(Self {
                file,
                passphrase: keyring.get_last_passphrase(),
                has_file: true,
                created_files: None,
            })
        })
    }

    /// Returns the model that `path` then holds.
    fn save(
        &self,
        py: Python,
        path: PathBuf,
        passphrase: Option<String>,
        is_seed_replaceable: bool,
    ) -> PyResult<Self> {
        let (file, keyring) = (Arc::clone(&self.file), create_keyring(passphrase)?);
        if let Some(passphrase) = self.passphrase.clone().filter(|_| !keyring.has_passphrase()) {
            keyring.add_passphrase(passphrase);
        }
        let mut created_files = self.created_files.clone();
        run_blocking(py, move || {
            let passphrase = keyring.get_last_passphrase();
            let lacks_encryption = passphrase.is_some() && ModelFile::read_file(&path).is_ok();
            if let Ok(stored) = read_model_file_with_keyring(&path, &keyring)
                && !lacks_encryption
                && have_equal_parameters(&stored, &file)
                && (is_seed_replaceable || stored.get_private_model() == file.get_private_model())
            {
                let has_same_seed = stored.get_private_model() == file.get_private_model();
                return Ok(Self {
                    file: stored.into(),
                    passphrase: keyring.get_last_passphrase(),
                    has_file: true,
                    created_files: created_files.filter(|_| has_same_seed),
                });
            }
            prepare_output_path(&path)?;
            let passphrase = match passphrase {
                None => keyring.read_passphrase_file()?,
                passphrase => passphrase,
            };
            let mut created = CreatedFile { path, passphrase: passphrase.clone() };
            created.write_model(&file, IfExists::Fail)?;
            created.path = created.path.canonicalize().map_err(describe_io(&created.path))?;
            if let Some(created_files) = &mut created_files {
                created_files.push(created);
            }
            Ok(Self { file, passphrase, has_file: true, created_files })
        })
    }

    /// Returns the report, and the integer model's predictions as one byte for each row.
    fn evaluate(
        &self,
        py: Python,
        benchmark: &Benchmark,
        metric: Option<&str>,
    ) -> PyResult<(String, Vec<u8>)> {
        let metric = metric.map(|text| parse_parameter("metric", text)).transpose()?;
        let (model_file, rows) = (Arc::clone(&self.file), Arc::clone(&benchmark.0));
        run_blocking(py, move || {
            let evaluation = rows.evaluate_model(&model_file).map_err(CreationError::from)?;
            let report = ModelReport::new(&model_file, &evaluation, &rows).with_metric(metric);
            Ok((to_json(&report), evaluation.predictions.into_iter().map(u8::from).collect()))
        })
    }
}

fn parse_parameter<T: std::str::FromStr<Err: std::fmt::Display>>(
    name: &str,
    text: &str,
) -> Result<T, Error> {
    text.parse().map_err(|cause| Error::from_input(format!("{name} is {text:?}: {cause}")))
}
