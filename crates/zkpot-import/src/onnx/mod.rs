//! Imports linear, ReLU and tree classifiers from ONNX.
//!
//! The importer matches no exporter's patterns. It evaluates the graph on one symbolic row, holding
//! each element as a monotone function of an affine form of the latest hidden layer. Any chain of
//! affine operators folds into one layer, each ReLU closes a layer, and each comparison becomes a
//! boundary on the form.

mod constant;
mod data_type;
mod element;
mod error;
mod forest_state;
mod form;
mod graph;
mod inputs;
mod interpreter;
mod link;
mod operators;
mod outputs;
mod proto;
mod tensor;
#[cfg(test)]
mod tests;
mod trees;
mod variables;

pub use self::error::{NodeError, OnnxError};
pub(crate) use self::graph::{decode_graph, import_graph};
