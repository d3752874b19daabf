//! Evaluates the nodes of a graph in order, on symbolic tensors.

use std::collections::HashMap;
use std::path::Path;

use super::constant::decode_constant;
use super::error::{NodeError, OnnxError};
use super::operators::evaluate_operator;
use super::proto::{AttributeProto, GraphProto, NodeProto, TensorProto, data_type};
use super::tensor::Tensor;

/// The most coefficients that all nodes read and produce together. It bounds time and memory.
const MAX_TOTAL_TERM_COUNT: usize = 1 << 24;

pub(super) struct Interpreter<'a> {
    /// The canonical path of the model's directory.
    pub directory: &'a Path,
    /// The row count that the graph's inputs declare, if it is fixed.
    pub batch_size: Option<usize>,
    /// The names of classes 0 and 1, if a node declares them.
    pub classes: Option<[String; 2]>,
    initializers: HashMap<&'a str, &'a TensorProto>,
    tensors: HashMap<&'a str, Tensor>,
    total_term_count: usize,
}

impl<'a> Interpreter<'a> {
    pub fn new(graph: &'a GraphProto, directory: &'a Path) -> Self {
        Self {
            directory,
            batch_size: None,
            classes: None,
            initializers: graph
                .initializers
                .iter()
                .map(|proto| (proto.name.as_str(), proto))
                .collect(),
            tensors: HashMap::new(),
            total_term_count: 0,
        }
    }

    pub fn is_initializer(&self, name: &str) -> bool {
        self.initializers.contains_key(name)
    }

    pub fn define_tensor(&mut self, name: &'a str, tensor: Tensor) -> Result<(), NodeError> {
        self.check_tensor(&tensor)?;
        self.tensors.insert(name, tensor);
        Ok(())
    }

    pub fn load_tensor(&mut self, name: &str) -> Result<Tensor, NodeError> {
        let tensor = match (self.tensors.get(name), self.initializers.get(name)) {
            (Some(tensor), _) => tensor.clone(),
            (None, Some(proto)) => decode_constant(proto, self.directory)?,
            (None, None) => return Err(NodeError::UndefinedTensor { name: name.to_owned() }),
        };
        self.check_tensor(&tensor)?;
        Ok(tensor)
    }

    pub fn run_node(&mut self, proto: &'a NodeProto) -> Result<(), OnnxError> {
        let outputs = evaluate_operator(&mut Node { proto, interpreter: self });
        let result = outputs.and_then(|outputs| {
            let mut named_outputs = proto.outputs.iter().zip(outputs);
            named_outputs.try_for_each(|(name, tensor)| self.define_tensor(name, tensor))
        });
        result.map_err(|cause| {
            // Exporters may leave nodes unnamed.
            let name =
                [&proto.name].into_iter().chain(&proto.outputs).find(|name| !name.is_empty());
            OnnxError::Node {
                name: name.cloned().unwrap_or_default(),
                operator: proto.operator.clone(),
                cause,
            }
        })
    }

    fn check_tensor(&mut self, tensor: &Tensor) -> Result<(), NodeError> {
        self.total_term_count += 1 + tensor.terms.len();
        if self.total_term_count > MAX_TOTAL_TERM_COUNT {
            return Err(NodeError::TooLarge { max: MAX_TOTAL_TERM_COUNT });
        }
        if tensor.terms.iter().all(|term| term.is_finite()) {
            Ok(())
        } else {
            Err(NodeError::NonFinite)
        }
    }
}

/// The inputs and attributes of the node that is being evaluated.
pub(super) struct Node<'a, 'b> {
    pub proto: &'a NodeProto,
    pub interpreter: &'b mut Interpreter<'a>,
}

impl<'a> Node<'a, '_> {
    pub fn load_optional_input(&mut self, index: usize) -> Result<Option<Tensor>, NodeError> {
        let name = self.proto.inputs.get(index).filter(|name| !name.is_empty());
        name.map(|name| self.interpreter.load_tensor(name)).transpose()
    }

    pub fn load_input(&mut self, index: usize) -> Result<Tensor, NodeError> {
        self.load_optional_input(index)?.ok_or(NodeError::Malformed { item: "list of inputs" })
    }

    pub fn load_all_inputs(&mut self) -> Result<Vec<Tensor>, NodeError> {
        (0..self.proto.inputs.len().max(1)).map(|index| self.load_input(index)).collect()
    }

    /// Returns a list of integers that is input `index` in newer opsets and the attribute
    /// `attribute_name` in older ones.
    pub fn load_integers(
        &mut self,
        index: usize,
        attribute_name: &str,
    ) -> Result<Option<Vec<i64>>, NodeError> {
        match self.load_optional_input(index)? {
            Some(tensor) => {
                Ok(Some(tensor.get_values()?.iter().map(|&value| value as i64).collect()))
            }
            None => {
                Ok(self.get_attribute(attribute_name).map(|attribute| attribute.integers.clone()))
            }
        }
    }

    /// Returns the elements of the constant input `index`, which may be strings, as text.
    pub fn load_labels(&mut self, index: usize) -> Result<Vec<String>, NodeError> {
        let name = self.proto.inputs.get(index).map_or("", String::as_str);
        match self.interpreter.initializers.get(name) {
            Some(proto) if proto.data_type == data_type::STRING => {
                Ok(decode_strings(&proto.string_data))
            }
            _ => Ok(self.load_input(index)?.get_values()?.iter().map(f64::to_string).collect()),
        }
    }

    pub fn get_attribute(&self, name: &str) -> Option<&'a AttributeProto> {
        self.proto.attributes.iter().find(|attribute| attribute.name == name)
    }

    pub fn get_integer(&self, name: &str, default: i64) -> i64 {
        self.get_attribute(name).map_or(default, |attribute| attribute.integer)
    }

    pub fn get_float(&self, name: &str, default: f64) -> f64 {
        self.get_attribute(name).map_or(default, |attribute| attribute.float.into())
    }

    /// Returns the attribute's floats, or `[default]`.
    pub fn get_floats(&self, name: &str, default: f64) -> Vec<f64> {
        let attribute = self.get_attribute(name).filter(|attribute| !attribute.floats.is_empty());
        attribute.map_or(vec![default], |attribute| {
            attribute.floats.iter().map(|&value| value.into()).collect()
        })
    }
}

pub(super) fn decode_strings(strings: &[Vec<u8>]) -> Vec<String> {
    strings.iter().map(|bytes| String::from_utf8_lossy(bytes).into_owned()).collect()
}
