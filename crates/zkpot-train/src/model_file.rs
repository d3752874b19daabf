//! The file in which a bank keeps a model.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use zkpot_files::{Access, FileErrorKind, FileFormat};
use zkpot_model::{
    Benchmark, ConfusionMatrix, FeatureSchema, Forest, IntegerModel, Model, OTHER_CATEGORY_CODE,
    PrivateModel, to_feature,
};
use zkpot_tables::OriginalValues;

use super::generate_secret;
use crate::float_model::FloatModel;
use crate::forest::{SourceForest, reduce_depth};
use crate::quantizer::quantize_with_logit_step;
use crate::source_model::{QuantizationError, SourceModel};
use crate::source_network::{SourceNetwork, decode_layers};
use crate::threshold::{ThresholdError, choose_min_logit};
use crate::value_ranges::PossibleChanges;

/// The number of rows that one task scores.
const BLOCK_ROW_COUNT: usize = 1024;

/// The model was quantized for another feature schema than the benchmark's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the model was built for a benchmark with another feature schema; train or import it again \
     with this benchmark, or create the benchmark with --schema-from"
)]
pub struct SchemaMismatch;

/// A provable model, and the source model that it approximates.
#[derive(Clone, Debug, PartialEq)]
pub struct ModelFile {
    private_model: PrivateModel,
    source_model: SourceModel,
}

/// The predictions of both forms of a model on a benchmark.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evaluation {
    /// The score that a proof states.
    pub integer_score: ConfusionMatrix,
    /// The score of the source model on the original values, or on an estimate of them.
    pub source_score: ConfusionMatrix,
    /// The rows on which the two forms disagree.
    pub changed_row_indexes: Vec<usize>,
    /// An upper bound on their number, which is exact if the original values are known.
    pub max_changed_row_count: usize,
    /// Without original values, the rows that a forest changes if each has the worst plausible value.
    pub doubtful_row_indexes: Vec<usize>,
    /// The number of rows that either form predicts positive.
    pub flagged_row_count: usize,
    /// By column, the categories that the source model distinguishes and the schema does not name.
    pub unnamed_categories: BTreeMap<String, BTreeSet<String>>,
    /// The rows that may have one of `unnamed_categories`, and whose original values are not known.
    /// No comparison on them can show the effect of that category.
    pub uncompared_row_count: usize,
    /// The integer model's prediction for each row.
    pub predictions: Vec<bool>,
}

impl ModelFile {
    /// Quantizes a trained `float_model` and draws a fresh blinding seed.
    pub fn create(float_model: FloatModel, schema: &FeatureSchema) -> Self {
        Self::from_source(SourceNetwork::from_trained(float_model), schema)
            .expect("a trained network is already in the units of the schema")
    }

    /// Quantizes `source_model` and draws a fresh blinding seed.
    pub fn from_source(
        source_model: impl Into<SourceModel>,
        schema: &FeatureSchema,
    ) -> Result<Self, QuantizationError> {
        let source_model = source_model.into();
        let private_model = PrivateModel {
            schema_digest: schema.get_digest(),
            model: source_model.quantize_model(schema)?,
            blinding_seed: generate_secret(),
        };
        Ok(Self { private_model, source_model })
    }

    /// Returns the model that was quantized.
    pub fn get_source_model(&self) -> &SourceModel {
        &self.source_model
    }

    /// Returns the unrounded weights of a network.
    pub fn get_float_model(&self) -> Option<&FloatModel> {
        match &self.source_model {
            SourceModel::Network(source) => Some(&source.network),
            SourceModel::Forest(_) => None,
        }
    }

    /// Returns the prover's input.
    pub fn get_private_model(&self) -> &PrivateModel {
        &self.private_model
    }

    /// Returns the prover's input.
    pub fn into_private_model(self) -> PrivateModel {
        self.private_model
    }

    /// Moves the threshold of both forms to where the integer model's score on `validation_rows`
    /// maximizes `compute_metric`. Draws a fresh blinding seed, because the commitment changes.
    pub fn choose_threshold<MetricValue: Ord>(
        &mut self,
        validation_rows: &Benchmark,
        compute_metric: impl Fn(&ConfusionMatrix) -> MetricValue,
    ) -> Result<(), ThresholdError> {
        let logits = self.compute_integer_logits(validation_rows)?;
        let min_logit = choose_min_logit(&logits, validation_rows.get_labels(), compute_metric)?;
        let schema = validation_rows.get_schema();
        match (&mut self.private_model.model, &mut self.source_model) {
            (Model::Network(model), SourceModel::Network(source)) => {
                let float_model = source.to_schema_units(schema).map_err(|_| SchemaMismatch)?;
                let (_, logit_step) = quantize_with_logit_step(&float_model);
                let mut layers = model.get_layers().to_vec();
                layers.last_mut().expect("a model has an output layer").biases[0] -= min_logit;
                *model = IntegerModel::new(model.get_architecture().clone(), layers)?;
                // An integer logit stands for the float logits within half a step of it.
                source.min_logit += (min_logit as f64 - 0.5) * logit_step;
            }
            (Model::Forest(forest), SourceModel::Forest(source)) => {
                let (_, step) = source.quantize_forest(schema).map_err(|_| SchemaMismatch)?;
                let bias = forest.get_bias() - min_logit as i32;
                *forest = Forest::new(schema.get_feature_count(), forest.get_trees().into(), bias)?;
                source.adopt_bias(bias, step);
            }
            _ => unreachable!("both forms of a model have one family"),
        }
        self.private_model.blinding_seed = generate_secret();
        Ok(())
    }

    /// Cuts a forest's deepest trees, if that makes its proofs cheaper. No margin changes.
    pub fn reduce_depth(&mut self) {
        if let Model::Forest(forest) = &mut self.private_model.model
            && let Some(reduced) = reduce_depth(forest)
        {
            *forest = reduced;
        }
    }

    fn compute_integer_logits(&self, benchmark: &Benchmark) -> Result<Vec<i64>, SchemaMismatch> {
        let PrivateModel { schema_digest, model, .. } = &self.private_model;
        if *schema_digest != benchmark.get_schema().get_digest()
            || model.get_shape().check_schema(benchmark.get_schema()).is_err()
            || matches!(&self.source_model, SourceModel::Network(source) if !source.fits_schema(benchmark.get_schema()))
        {
            return Err(SchemaMismatch);
        }
        let (features, feature_count) = (benchmark.get_features(), benchmark.get_feature_count());
        Ok(match model {
            Model::Network(network) => {
                let blocks = (0..benchmark.get_row_count()).into_par_iter().chunks(BLOCK_ROW_COUNT);
                let logits = blocks.flat_map_iter(|rows| {
                    let logits = network.compute_logits(benchmark, rows[0]..rows[0] + rows.len());
                    logits.expect("the architecture is one of the schema")
                });
                logits.collect()
            }
            Model::Forest(forest) => {
                let blocks = features.par_chunks(Forest::BLOCK_ROW_COUNT * feature_count);
                blocks.flat_map_iter(|block| forest.compute_margins(block)).collect()
            }
        })
    }

    /// Scores the integer model on `benchmark`, and the source model on its `original_values` or
    /// else on an estimate of them.
    pub fn evaluate_on(
        &self,
        benchmark: &Benchmark,
        original_values: Option<&OriginalValues>,
    ) -> Result<Evaluation, SchemaMismatch> {
        let logits = self.compute_integer_logits(benchmark)?;
        let predictions: Vec<bool> = logits.into_iter().map(|logit| logit >= 0).collect();
        let source_predictions = self.source_model.predict_labels(benchmark, original_values);
        let compute_score = |predictions: &[bool]| {
            let labels = benchmark.get_labels().iter().copied();
            ConfusionMatrix::count_outcomes(labels.zip(predictions.iter().copied()))
        };
        let is_flagged = |&index: &usize| predictions[index] || source_predictions[index];
        let schema = benchmark.get_schema();
        let columns = schema.get_columns().iter().enumerate().map(|(index, column)| {
            (column.name.clone(), self.source_model.list_unnamed_categories(schema, index))
        });
        let unnamed_categories = columns.filter(|(_, categories)| !categories.is_empty()).collect();
        let uncompared_row_indexes = match original_values {
            Some(_) => Vec::new(),
            None => list_other_category_rows(benchmark, &unnamed_categories),
        };
        let is_compared = |index: &usize| uncompared_row_indexes.binary_search(index).is_err();
        let is_changed = |&index: &usize| predictions[index] != source_predictions[index];
        let changed_row_indexes =
            Vec::from_iter((0..predictions.len()).filter(is_changed).filter(is_compared));
        let changes = match original_values {
            Some(_) => PossibleChanges::default(),
            None => PossibleChanges::new(&self.source_model, benchmark, &predictions),
        };
        let unchanged_indexes = changes.row_indexes.into_iter().filter(|index| !is_changed(index));
        Ok(Evaluation {
            max_changed_row_count: changed_row_indexes.len()
                + unchanged_indexes.filter(is_compared).count(),
            doubtful_row_indexes: changes
                .plausible_row_indexes
                .into_iter()
                .filter(is_compared)
                .collect(),
            uncompared_row_count: uncompared_row_indexes.len(),
            unnamed_categories,
            integer_score: compute_score(&predictions),
            source_score: compute_score(&source_predictions),
            changed_row_indexes,
            flagged_row_count: (0..predictions.len()).filter(is_flagged).count(),
            predictions,
        })
    }
}

/// Returns the indexes of the rows that have an unnamed category in a column of `unnamed_categories`.
pub fn list_other_category_rows(
    benchmark: &Benchmark,
    unnamed_categories: &BTreeMap<String, BTreeSet<String>>,
) -> Vec<usize> {
    let columns = benchmark.get_schema().get_columns();
    let indexes = Vec::from_iter(
        (0..columns.len()).filter(|&index| unnamed_categories.contains_key(&columns[index].name)),
    );
    let rows = benchmark.get_features().chunks_exact(columns.len());
    let has_other =
        |row: &[i16]| indexes.iter().any(|&index| row[index] == to_feature(OTHER_CATEGORY_CODE));
    rows.enumerate().filter_map(|(index, row)| has_other(row).then_some(index)).collect()
}

/// The private model, then its source.
impl BorshSerialize for ModelFile {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.private_model.serialize(writer)?;
        match &self.source_model {
            SourceModel::Network(source) => source.encode_network(writer),
            SourceModel::Forest(source) => source.serialize(writer),
        }
    }
}

impl BorshDeserialize for ModelFile {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let private_model = PrivateModel::deserialize_reader(reader)?;
        let source_model = match &private_model.model {
            Model::Network(model) => {
                SourceNetwork::decode_network(reader, model.get_architecture())?.into()
            }
            Model::Forest(forest) => {
                SourceForest::decode_forest(reader, forest.get_shape().get_feature_count())?.into()
            }
        };
        Ok(Self { private_model, source_model })
    }
}

/// A model file of version 1, which holds a network that takes the units of the schema.
struct Version1(ModelFile);

impl BorshDeserialize for Version1 {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let private_model = PrivateModel::deserialize_reader(reader)?;
        let Model::Network(model) = &private_model.model else {
            return Err(io::Error::other("expected a network"));
        };
        let source_model =
            SourceNetwork::from_trained(decode_layers(reader, model.get_architecture())?).into();
        Ok(Self(ModelFile { private_model, source_model }))
    }
}

impl FileFormat for ModelFile {
    const NAME: &'static str = "model";
    const MAGIC: [u8; 8] = *b"ZKPOTMOD";
    const VERSION: u32 = 2;
    const MAX_LENGTH: u64 = 1 << 29;
    const ACCESS: Access = Access::OwnerOnly;

    fn decode_older_version(_version: u32, content: &[u8]) -> Result<Self, FileErrorKind> {
        Ok(borsh::from_slice::<Version1>(content)?.0)
    }
}
