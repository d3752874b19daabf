//! The file in which a bank keeps a model.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use ndarray::Array2;
use rayon::prelude::*;
use zkpot_files::{Access, FileFormat};
use zkpot_model::{Benchmark, ConfusionMatrix, FeatureSchema, PrivateModel};

use crate::{FloatLayer, FloatModel, generate_secret, quantize_model, view_features};

/// The model was quantized for another feature schema than the benchmark's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the model was built for a benchmark with another feature schema; train or import it again \
     with this benchmark, or create the benchmark with --schema-from"
)]
pub struct SchemaMismatch;

/// A provable model, and the float model that it approximates.
#[derive(Clone, Debug, PartialEq)]
pub struct ModelFile {
    private_model: PrivateModel,
    float_model: FloatModel,
}

/// The predictions of both forms of a model on a benchmark.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evaluation {
    /// The score that a proof states.
    pub integer_score: ConfusionMatrix,
    /// The score of the float weights on the same quantized features.
    pub float_score: ConfusionMatrix,
    /// The number of rows on which the two forms disagree.
    pub changed_row_count: usize,
    /// The integer model's prediction for each row.
    pub predictions: Vec<bool>,
}

impl ModelFile {
    /// Quantizes `float_model` with [`quantize_model`] and draws a fresh blinding seed.
    pub fn create(float_model: FloatModel, schema: &FeatureSchema) -> Self {
        let private_model = PrivateModel {
            schema_digest: schema.get_digest(),
            model: quantize_model(&float_model),
            blinding_seed: generate_secret(),
        };
        Self { private_model, float_model }
    }

    /// Returns the model that was quantized.
    pub fn get_float_model(&self) -> &FloatModel {
        &self.float_model
    }

    /// Returns the prover's input.
    pub fn get_private_model(&self) -> &PrivateModel {
        &self.private_model
    }

    /// Returns the prover's input.
    pub fn into_private_model(self) -> PrivateModel {
        self.private_model
    }

    /// Scores the integer and float models on `benchmark`.
    pub fn evaluate_on(&self, benchmark: &Benchmark) -> Result<Evaluation, SchemaMismatch> {
        let PrivateModel { schema_digest, model, .. } = &self.private_model;
        if *schema_digest != benchmark.get_schema().get_digest()
            || model.get_architecture().get_feature_count() != benchmark.get_feature_count()
        {
            return Err(SchemaMismatch);
        }
        let predictions: Vec<bool> = benchmark
            .get_features()
            .par_chunks_exact(benchmark.get_feature_count())
            .map(|row| model.predict_label(row))
            .collect();
        let logits = self.float_model.compute_logits(view_features(benchmark));
        let float_predictions: Vec<bool> = logits.iter().map(|&logit| logit >= 0.0).collect();
        let compute_score = |predictions: &[bool]| {
            let labels = benchmark.get_labels().iter().copied();
            ConfusionMatrix::count_outcomes(labels.zip(predictions.iter().copied()))
        };
        let prediction_pairs = predictions.iter().zip(&float_predictions);
        Ok(Evaluation {
            integer_score: compute_score(&predictions),
            float_score: compute_score(&float_predictions),
            changed_row_count: prediction_pairs.filter(|(integer, float)| integer != float).count(),
            predictions,
        })
    }
}

/// The private model, then each float layer's weights (one input after another) and biases.
impl BorshSerialize for ModelFile {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.private_model.serialize(writer)?;
        let layers = self.float_model.get_layers().iter();
        layers
            .flat_map(|layer| layer.weights.iter().chain(&layer.biases))
            .try_for_each(|parameter| parameter.serialize(writer))
    }
}

impl BorshDeserialize for ModelFile {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let private_model = PrivateModel::deserialize_reader(reader)?;
        let mut read_parameters = |count| -> io::Result<Vec<f64>> {
            (0..count).map(|_| f64::deserialize_reader(reader)).collect()
        };
        let mut layers = Vec::new();
        for shape in private_model.model.get_architecture().get_layer_shapes() {
            let dimensions = (shape.input_count, shape.output_count);
            let weights = read_parameters(shape.input_count * shape.output_count)?;
            let weights = Array2::from_shape_vec(dimensions, weights).map_err(io::Error::other)?;
            layers
                .push(FloatLayer { weights, biases: read_parameters(shape.output_count)?.into() });
        }
        Ok(Self { private_model, float_model: FloatModel::new(layers).map_err(io::Error::other)? })
    }
}

impl FileFormat for ModelFile {
    const NAME: &'static str = "model";
    const MAGIC: [u8; 8] = *b"ZKPOTMOD";
    const MAX_LENGTH: u64 = 1 << 20;
    const ACCESS: Access = Access::OwnerOnly;
}
