//! Turns a trained or imported model into a provable one.

use std::path::Path;
use std::sync::Arc;

use zkpot_import::{ImportedModel, UnstatedFact};
use zkpot_ledger::Metric;
use zkpot_model::{Benchmark, FeatureSchema};
use zkpot_tables::{
    CellError, TableError, TableErrorKind, TableOptions, parse_binary_label, read_schema_dataset,
};
use zkpot_train::{Evaluation, ModelFile, SourceModel, list_other_category_rows};

use super::threshold_merit::create_threshold_order;
use super::{CreationError, ModelReport, ScoringRows, TableReport, ValidationReport};

/// A trained model is fitted to the rounded features, so only an imported one can differ from the
/// model that the bank tested.
pub enum NewModel {
    /// From [`zkpot_train::train_model`].
    Trained(SourceModel),
    /// From another library.
    Imported(Box<ImportedModel>),
}

/// The width of a network's weights. That of its inputs follows from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WeightBits {
    /// A narrow network.
    Eight,
    /// A wide network, whose proofs cost about twice as much.
    Sixteen,
}

impl std::str::FromStr for WeightBits {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "8" => Ok(Self::Eight),
            "16" => Ok(Self::Sixteen),
            _ => Err("expected 8 or 16"),
        }
    }
}

/// A quantized model, with its results on the benchmark and on the validation rows.
struct Candidate {
    model_file: ModelFile,
    evaluation: Evaluation,
    validation: Option<Evaluation>,
}

/// The rows on which a new model is checked and its threshold is chosen.
pub struct ModelInputs {
    benchmark_rows: Arc<ScoringRows>,
    validation: Option<(Arc<ScoringRows>, TableReport)>,
    /// The metric that the threshold maximizes on the validation rows. `None` keeps the model's own.
    pub metric: Option<Metric>,
    /// `None` chooses 8 bits, unless they change too many predictions and 16 halve that.
    pub weight_bits: Option<WeightBits>,
    /// Whether the user has stated that a model without column names has the benchmark's order.
    pub has_benchmark_column_order: bool,
}

impl ModelInputs {
    /// Returns inputs without validation rows.
    pub fn new(benchmark_rows: Arc<ScoringRows>) -> Self {
        Self {
            benchmark_rows,
            validation: None,
            metric: None,
            weight_bits: None,
            has_benchmark_column_order: false,
        }
    }

    /// Returns the benchmark's feature schema.
    pub fn get_schema(&self) -> &FeatureSchema {
        self.benchmark_rows.benchmark.get_schema()
    }

    /// Reads the bank's own labelled rows. The default `label_name` is the benchmark's.
    ///
    /// With a `model`, the positive label of `options` is the name of that model's class. A 0 or 1 may
    /// be only its index, so the model's scores then decide which label that class has in the rows.
    pub fn read_validation_rows(
        &mut self,
        path: &Path,
        label_name: Option<&str>,
        options: &TableOptions,
        model: Option<&ImportedModel>,
    ) -> Result<(), CreationError> {
        let schema = self.get_schema();
        let label_name = label_name.unwrap_or(schema.get_label_name());
        let is_second_class = options.positive_label.as_deref().and_then(parse_binary_label);
        let mut is_label_open = is_second_class == Some(false);
        let (mut dataset, summary) = match read_schema_dataset(path, schema, label_name, options) {
            // The rows have two other labels, such as words.
            Err(TableError {
                kind: TableErrorKind::Cell { cause: CellError::ThirdLabel { negative }, .. },
                ..
            }) if model.is_some() && is_second_class.is_some() => {
                is_label_open = true;
                let options = TableOptions { positive_label: Some(negative), ..options.clone() };
                read_schema_dataset(path, schema, label_name, &options)?
            }
            result => result?,
        };
        if let Some(model) = model.filter(|_| is_label_open) {
            let (rows, values) =
                dataset.clone().into_benchmark(schema.clone(), Benchmark::PUBLIC_SALT)?;
            let is_inverted = model.are_labels_inverted(&rows, &values)?;
            dataset.labels.iter_mut().for_each(|label| *label ^= is_inverted);
        }
        let (benchmark, values) = dataset.into_benchmark(schema.clone(), Benchmark::PUBLIC_SALT)?;
        let data = TableReport::from_benchmark(&benchmark, summary);
        let rows = ScoringRows { benchmark, original_values: Some(values) };
        self.validation = Some((rows.into(), data));
        Ok(())
    }

    /// Returns the rows that [`Self::read_validation_rows`] has read.
    pub fn get_validation_rows(&self) -> Option<Arc<ScoringRows>> {
        self.validation.as_ref().map(|(rows, _)| Arc::clone(rows))
    }

    /// Quantizes `model`, chooses its threshold, and refuses an import that rounding has changed.
    pub fn create_model(self, model: NewModel) -> Result<(ModelFile, ModelReport), CreationError> {
        let is_column_order_assumed =
            matches!(&model, NewModel::Imported(model) if model.is_column_order_assumed);
        let (candidate, missing_categories) = match model {
            NewModel::Trained(source) => (self.choose_precision(source)?, Default::default()),
            NewModel::Imported(mut model) => {
                if is_column_order_assumed && !self.has_benchmark_column_order {
                    return Err(UnstatedFact::UnnamedColumns.into());
                } else if model.is_boundary_assumed && self.metric.is_none() {
                    return Err(UnstatedFact::Boundary.into());
                }
                let validation_rows = self.validation.iter().map(|(rows, _)| rows);
                let row_sets = validation_rows.chain([&self.benchmark_rows]);
                let row_sets = Vec::from_iter(
                    row_sets.map(|rows| (&rows.benchmark, rows.original_values.as_ref())),
                );
                model.apply_literal_sentinels(&row_sets)?;
                for &(benchmark, values) in &row_sets {
                    model.check_assumptions(benchmark, values)?;
                }
                model.check_unnamed_codes(&row_sets)?;
                let candidate = self.choose_precision(model.source)?;
                self.check_import(&candidate)?;
                (candidate, model.categories.missing_texts)
            }
        };
        let Candidate { model_file, evaluation, validation } = candidate;
        let rows = &self.benchmark_rows;
        let report = ModelReport::new(&model_file, &evaluation, rows).with_metric(self.metric);
        let validation = self.validation.zip(validation);
        let validation = validation
            .map(|((_, data), evaluation)| ValidationReport::new(data, &evaluation, self.metric));
        Ok((
            model_file,
            ModelReport { validation, missing_categories, is_column_order_assumed, ..report },
        ))
    }

    fn check_import(&self, candidate: &Candidate) -> Result<(), CreationError> {
        let Candidate { model_file, evaluation, validation } = candidate;
        let mut has_measured_other_categories = false;
        if let (Some((rows, _)), Some(evaluation)) = (&self.validation, validation) {
            rows.check_fidelity(model_file, evaluation)
                .map_err(CreationError::ValidationFidelity)?;
            has_measured_other_categories =
                !list_other_category_rows(&rows.benchmark, &evaluation.unnamed_categories)
                    .is_empty();
        }
        if self.is_benchmark_decisive() {
            self.benchmark_rows
                .check_fidelity(model_file, evaluation)
                .map_err(CreationError::Fidelity)?;
        }
        if !has_measured_other_categories {
            evaluation.check_uncompared_rows()?;
        }
        Ok(())
    }

    /// A measurement on the validation rows overrules an estimate on the benchmark.
    fn is_benchmark_decisive(&self) -> bool {
        !(self.benchmark_rows.is_estimated() && self.validation.is_some())
    }

    fn choose_precision(&self, model: SourceModel) -> Result<Candidate, CreationError> {
        let SourceModel::Network(network) = &model else { return self.quantize_model(model) };
        let wide_model = SourceModel::from(network.to_wide());
        if self.weight_bits == Some(WeightBits::Sixteen) {
            return self.quantize_model(wide_model);
        }
        let list_evaluations =
            |candidate: &'_ Candidate| {
                let on_benchmark = self.is_benchmark_decisive().then_some(&candidate.evaluation);
                let evaluations = on_benchmark.into_iter().chain(&candidate.validation);
                Vec::from_iter(evaluations.map(|result| {
                    (result.changed_row_indexes.len(), result.needs_more_precision())
                }))
            };
        let narrow = self.quantize_model(model)?;
        let narrow_results = list_evaluations(&narrow);
        if self.weight_bits.is_some() || !narrow_results.iter().any(|result| result.1) {
            return Ok(narrow);
        }
        // A wide model may exceed the limits, or the schema may have none.
        let count_changes =
            |results: &[(usize, bool)]| results.iter().map(|result| result.0).sum::<usize>();
        Ok(match self.quantize_model(wide_model) {
            Ok(wide)
                if 2 * count_changes(&list_evaluations(&wide))
                    <= count_changes(&narrow_results) =>
            {
                wide
            }
            _ => narrow,
        })
    }

    fn quantize_model(&self, model: SourceModel) -> Result<Candidate, CreationError> {
        let mut model_file = ModelFile::from_source(model, self.get_schema())?;
        let validation_rows = self.validation.as_ref().map(|(rows, _)| rows);
        if let Some((rows, metric)) = validation_rows.zip(self.metric) {
            let order =
                create_threshold_order(metric, &rows.benchmark, &self.benchmark_rows.benchmark);
            model_file.choose_threshold(&rows.benchmark, order)?;
        }
        model_file.reduce_depth();
        let validation =
            validation_rows.map(|rows| rows.evaluate_model(&model_file)).transpose()?;
        let evaluation = self.benchmark_rows.evaluate_model(&model_file)?;
        Ok(Candidate { model_file, evaluation, validation })
    }
}
