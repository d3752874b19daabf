//! Evaluates the nodes of a graph in order, on symbolic tensors.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use zkpot_model::FeatureSchema;

use super::constant::decode_constant;
use super::data_type::DataType;
use super::element::Element;
use super::error::{NodeError, OnnxError};
use super::forest_state::ForestState;
use super::proto::{AttributeProto, GraphProto, NodeProto, TensorProto};
use super::tensor::Tensor;
use super::variables::Variables;
use crate::options::ImportOptions;

/// The most coefficients that all nodes read and produce together. It bounds time and memory.
const MAX_TOTAL_TERM_COUNT: usize = 1 << 24;

pub(super) struct Interpreter<'a> {
    /// The canonical path of the model's directory, if the model is a file.
    pub directory: Option<&'a Path>,
    /// The row count that the graph's inputs declare, if it is fixed.
    pub batch_size: Option<usize>,
    /// The labels of class indexes 0 and 1, if a node declares them.
    pub classes: Option<[Element; 2]>,
    /// The variables of the first layer.
    pub variables: Variables<'a>,
    /// The trees so far, if the graph has a tree ensemble.
    pub forest: Option<ForestState<'a>>,
    /// The nodes that could not be evaluated. They matter only if a required output depends on them.
    pub failures: Vec<OnnxError>,
    /// The index in `failures` of the reason why a tensor has no value.
    failure_indexes: HashMap<&'a str, usize>,
    initializers: HashMap<&'a str, &'a TensorProto>,
    tensors: HashMap<&'a str, Tensor>,
    feature_tensor_names: HashSet<&'a str>,
    total_term_count: usize,
}

impl<'a> Interpreter<'a> {
    pub fn new(
        graph: &'a GraphProto,
        directory: Option<&'a Path>,
        schema: &'a FeatureSchema,
        options: &ImportOptions,
    ) -> Self {
        Self {
            directory,
            batch_size: None,
            classes: None,
            variables: Variables::new(schema, options),
            forest: None,
            failures: Vec::new(),
            failure_indexes: HashMap::new(),
            initializers: graph
                .initializers
                .iter()
                .map(|proto| (proto.name.as_str(), proto))
                .collect(),
            tensors: HashMap::new(),
            feature_tensor_names: HashSet::new(),
            total_term_count: 0,
        }
    }

    pub fn is_initializer(&self, name: &str) -> bool {
        self.initializers.contains_key(name)
    }

    /// Returns whether the tensor `name` has an [`Element::Feature`].
    pub fn has_features(&self, name: &str) -> bool {
        self.feature_tensor_names.contains(name)
    }

    /// Returns the index in `failures` of the first failed node on which `name` depends.
    pub fn find_failure(&self, name: &str) -> Option<usize> {
        self.failure_indexes.get(name).copied()
    }

    pub fn define_tensor(&mut self, name: &'a str, tensor: Tensor) -> Result<(), NodeError> {
        self.check_tensor(&tensor)?;
        if tensor.elements.iter().any(|element| element.as_feature().is_some()) {
            self.feature_tensor_names.insert(name);
        }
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

    /// Defines the node's outputs, or records why they have no value. Fails only at a size limit.
    pub fn run_node(
        &mut self,
        proto: &'a NodeProto,
        evaluate_operator: Evaluator,
    ) -> Result<(), OnnxError> {
        let mut failure_index =
            proto.inputs.iter().filter_map(|name| self.find_failure(name)).min();
        // A conjunction with a false constant needs no other input.
        if proto.operator == "And"
            && failure_index.is_some()
            && self.define_outputs(proto, evaluate_operator).is_ok()
        {
            return Ok(());
        } else if failure_index.is_none()
            && let Err(cause) = self.define_outputs(proto, evaluate_operator)
        {
            let is_fatal = matches!(cause, NodeError::TooLarge { .. });
            // Exporters may leave nodes unnamed.
            let name =
                [&proto.name].into_iter().chain(&proto.outputs).find(|name| !name.is_empty());
            let name = name.cloned().unwrap_or_default();
            let error = OnnxError::Node { name, operator: proto.operator.clone(), cause };
            if is_fatal {
                return Err(error);
            }
            failure_index = Some(self.failures.len());
            self.failures.push(error);
        }
        if let Some(index) = failure_index {
            let names = proto.outputs.iter().map(String::as_str);
            let names = names.filter(|name| !name.is_empty() && !self.tensors.contains_key(name));
            self.failure_indexes.extend(names.map(|name| (name, index)));
        }
        Ok(())
    }

    /// Refuses a node with an attribute that its operator did not read, which could change its result.
    fn define_outputs(
        &mut self,
        proto: &'a NodeProto,
        evaluate_operator: Evaluator,
    ) -> Result<(), NodeError> {
        let mut node = Node { proto, interpreter: self, read_attribute_names: Vec::new() };
        let outputs = evaluate_operator(&mut node)?;
        let mut names = proto.attributes.iter().map(|attribute| attribute.name.as_str());
        if let Some(name) = names.find(|name| !node.read_attribute_names.contains(name)) {
            return Err(NodeError::UnknownAttribute { name: name.to_owned() });
        }
        let mut named_outputs = proto.outputs.iter().zip(outputs);
        named_outputs.try_for_each(|(name, tensor)| self.define_tensor(name, tensor?))
    }

    /// Counts `tensor` towards [`MAX_TOTAL_TERM_COUNT`], and checks that its terms are finite.
    pub fn check_tensor(&mut self, tensor: &Tensor) -> Result<(), NodeError> {
        self.total_term_count += 1 + tensor.elements.len() * tensor.count_element_terms();
        if self.total_term_count > MAX_TOTAL_TERM_COUNT {
            return Err(NodeError::TooLarge { max: MAX_TOTAL_TERM_COUNT });
        }
        // An encoder before a tree ensemble gives NaN to a missing category.
        let is_missing_value = |element: &Element| {
            self.forest.is_some() && matches!(element, Element::Number(value) if value.is_nan())
        };
        if tensor.elements.iter().all(|element| element.is_finite() || is_missing_value(element)) {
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
    read_attribute_names: Vec<&'static str>,
}

impl<'a> Node<'a, '_> {
    /// Returns the code of the type to which a `Cast` or `CastLike` converts.
    pub fn get_cast_type_code(&mut self) -> Result<i32, NodeError> {
        // These apply only to 8-bit floats.
        self.ignore_attributes(&["saturate", "round_mode"]);
        Ok(match self.load_optional_input(1)? {
            Some(target) => target.data_type as i32,
            None => self.get_integer("to", 0) as i32,
        })
    }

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
        attribute_name: &'static str,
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

    pub fn get_attribute(&mut self, name: &'static str) -> Option<&'a AttributeProto> {
        self.read_attribute_names.push(name);
        self.proto.attributes.iter().find(|attribute| attribute.name == name)
    }

    /// Accepts attributes that do not affect the result in any supported case.
    pub fn ignore_attributes(&mut self, names: &[&'static str]) {
        self.read_attribute_names.extend(names);
    }

    pub fn get_integer(&mut self, name: &'static str, default: i64) -> i64 {
        self.get_attribute(name).map_or(default, |attribute| attribute.integer)
    }

    pub fn get_float(&mut self, name: &'static str, default: f32) -> f64 {
        self.get_attribute(name).map_or(default, |attribute| attribute.float).into()
    }

    pub fn get_string(&mut self, name: &'static str, default: &'static str) -> &'a [u8] {
        self.get_attribute(name).map_or(default.as_bytes(), |attribute| &attribute.string)
    }

    /// Returns the attribute's floats, integers or strings; none if it is absent.
    pub fn get_list(&mut self, name: &'static str) -> Vec<Element> {
        let Some(attribute) = self.get_attribute(name) else { return Vec::new() };
        let floats = attribute.floats.iter().map(|&value| f64::from(value));
        let numbers = floats.chain(attribute.integers.iter().map(|&value| value as f64));
        let strings = attribute.strings.iter().map(|bytes| Element::from_utf8(bytes));
        numbers.map(Element::Number).chain(strings).collect()
    }

    /// Returns the attribute's floats, or `[default]`.
    pub fn get_vector(&mut self, name: &'static str, default: f64) -> Result<Tensor, NodeError> {
        let mut elements = self.get_list(name);
        if elements.is_empty() {
            elements.push(Element::Number(default));
        }
        Tensor::from_elements(vec![elements.len()], elements, DataType::Float32)
    }
}

/// The outputs of a node. One of them may be unsupported while those before it are valid.
pub(super) type Outputs = Vec<Result<Tensor, NodeError>>;

/// Returns the outputs of a node.
pub(super) type Evaluator = fn(&mut Node) -> Result<Outputs, NodeError>;

pub(super) fn get_state<'a, 'b>(node: &'b mut Node<'a, '_>) -> &'b mut ForestState<'a> {
    node.interpreter.forest.as_mut().expect("the graph has a tree ensemble")
}
