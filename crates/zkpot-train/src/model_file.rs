//! The file in which a bank keeps a model.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use ndarray::Array2;
use rayon::prelude::*;
use zkpot_files::{Access, FileErrorKind, FileFormat};
use zkpot_model::{
    Benchmark, ConfusionMatrix, FeatureSchema, Forest, IntegerModel, Model, PrivateModel,
};

use crate::quantizer::quantize_with_logit_step;
use crate::threshold::choose_min_logit;
use crate::{
    FloatLayer, FloatModel, OriginalValues, QuantizationError, SourceForest, SourceInput,
    SourceModel, SourceNetwork, ThresholdError, generate_secret,
};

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
    /// The number of rows that either form predicts positive.
    pub flagged_row_count: usize,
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
    /// maximizes `compute_merit`. Draws a fresh blinding seed, because the commitment changes.
    pub fn choose_threshold<Merit: Ord>(
        &mut self,
        validation_rows: &Benchmark,
        compute_merit: impl Fn(&ConfusionMatrix) -> Merit,
    ) -> Result<(), ThresholdError> {
        let logits = self.compute_integer_logits(validation_rows)?;
        let min_logit = choose_min_logit(&logits, validation_rows.get_labels(), compute_merit)?;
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

    fn compute_integer_logits(&self, benchmark: &Benchmark) -> Result<Vec<i64>, SchemaMismatch> {
        let PrivateModel { schema_digest, model, .. } = &self.private_model;
        if *schema_digest != benchmark.get_schema().get_digest()
            || model.get_shape().get_feature_count() != benchmark.get_feature_count()
        {
            return Err(SchemaMismatch);
        }
        let (features, feature_count) = (benchmark.get_features(), benchmark.get_feature_count());
        Ok(match model {
            Model::Network(network) => features
                .par_chunks_exact(feature_count)
                .map(|row| network.compute_logit(row))
                .collect(),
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
        let is_changed = |&index: &usize| predictions[index] != source_predictions[index];
        let is_flagged = |&index: &usize| predictions[index] || source_predictions[index];
        Ok(Evaluation {
            integer_score: compute_score(&predictions),
            source_score: compute_score(&source_predictions),
            changed_row_indexes: (0..predictions.len()).filter(is_changed).collect(),
            flagged_row_count: (0..predictions.len()).filter(is_flagged).count(),
            predictions,
        })
    }
}

/// The private model, then its source. That of a network is each float layer's weights (one input
/// after another) and biases, to which version 2 appends the inputs and the least positive logit.
impl BorshSerialize for ModelFile {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.private_model.serialize(writer)?;
        let source = match &self.source_model {
            SourceModel::Network(source) => source,
            SourceModel::Forest(source) => return source.serialize(writer),
        };
        let layers = source.network.get_layers().iter();
        layers
            .flat_map(|layer| layer.weights.iter().chain(&layer.biases))
            .try_for_each(|parameter| parameter.serialize(writer))?;
        (&source.inputs, source.min_logit).serialize(writer)
    }
}

impl BorshDeserialize for ModelFile {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let private_model = PrivateModel::deserialize_reader(reader)?;
        let feature_count = private_model.model.get_shape().get_feature_count();
        let source_model = match &private_model.model {
            Model::Forest(_) => SourceForest::decode_forest(reader, feature_count)?.into(),
            Model::Network(model) => {
                let network = decode_float_model(reader, model)?;
                let (inputs, min_logit) =
                    <(Option<Vec<SourceInput>>, f64)>::deserialize_reader(reader)?;
                if inputs.as_ref().is_some_and(|inputs| inputs.len() != feature_count) {
                    return Err(io::Error::other(format!(
                        "expected {feature_count} source inputs"
                    )));
                }
                SourceNetwork { network, inputs, min_logit }.into()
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
        let source_model = SourceNetwork::from_trained(decode_float_model(reader, model)?).into();
        Ok(Self(ModelFile { private_model, source_model }))
    }
}

/// Reads float layers with the dimensions of `model`.
fn decode_float_model(reader: &mut impl io::Read, model: &IntegerModel) -> io::Result<FloatModel> {
    let mut read_parameters = |count| -> io::Result<Vec<f64>> {
        (0..count).map(|_| f64::deserialize_reader(reader)).collect()
    };
    let mut layers = Vec::new();
    for shape in model.get_architecture().get_layer_shapes() {
        let dimensions = (shape.input_count, shape.output_count);
        let weights = read_parameters(shape.input_count * shape.output_count)?;
        let weights = Array2::from_shape_vec(dimensions, weights).map_err(io::Error::other)?;
        layers.push(FloatLayer { weights, biases: read_parameters(shape.output_count)?.into() });
    }
    FloatModel::new(layers).map_err(io::Error::other)
}

impl FileFormat for ModelFile {
    const NAME: &'static str = "model";
    const MAGIC: [u8; 8] = *b"ZKPOTMOD";
    const VERSION: u32 = 2;
    const MAX_LENGTH: u64 = 1 << 28;
    const ACCESS: Access = Access::OwnerOnly;

    fn decode_older_version(_version: u32, content: &[u8]) -> Result<Self, FileErrorKind> {
        Ok(borsh::from_slice::<Version1>(content)?.0)
    }
}
