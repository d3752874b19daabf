//! The tree ensembles that the interpreter has met.

use std::rc::Rc;

use zkpot_model::{FeatureSchema, Tree};
use zkpot_train::{FloatLayer, ForestBuilder, SourceSplit};

use super::proto::{GraphProto, NodeProto};
use crate::options::ImportOptions;

/// A binary classifier has one sum, or one per class.
pub(super) const TARGET_COUNT: usize = 2;

/// The trees of one node, whose leaves have a weight for each target.
pub(super) type Ensemble = Vec<Tree<SourceSplit, [f64; TARGET_COUNT]>>;

/// The trees that the interpreter has met.
pub(super) struct ForestState<'a> {
    pub builder: ForestBuilder<'a>,
    /// Variable `TARGET_COUNT * index + target` is a sum of the ensemble at `index`.
    pub ensembles: Vec<Ensemble>,
    pub ensemble_node_count: usize,
    /// The empty list of layers, whose address identifies the forms over the sums.
    pub hidden_layers: Rc<Vec<FloatLayer>>,
}

impl<'a> ForestState<'a> {
    /// Returns `None` if `graph` has no tree ensemble.
    pub fn new(
        graph: &GraphProto,
        schema: &'a FeatureSchema,
        options: &ImportOptions,
    ) -> Option<Self> {
        let ensemble_node_count = graph.nodes.iter().filter(|node| is_ensemble(node)).count();
        (ensemble_node_count > 0).then(|| Self {
            builder: ForestBuilder::new(schema, &options.missing_categories),
            ensembles: Vec::new(),
            ensemble_node_count,
            hidden_layers: Rc::default(),
        })
    }
}

pub(super) fn is_ensemble(node: &NodeProto) -> bool {
    node.domain == "ai.onnx.ml"
        && matches!(
            node.operator.as_str(),
            "TreeEnsemble" | "TreeEnsembleClassifier" | "TreeEnsembleRegressor"
        )
}
