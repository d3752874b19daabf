//! The operators before a tree ensemble, each of which acts on one column at a time.

use std::rc::Rc;

use zkpot_train::{ForestInput, MissingSupport, Operation};

use crate::onnx::constant::decode_constant;
use crate::onnx::data_type::DataType;
use crate::onnx::element::Element;
use crate::onnx::error::{NodeError, unsupported};
use crate::onnx::interpreter::{Node, get_state};
use crate::onnx::tensor::Tensor;

/// The most operations in the function of one input.
const MAX_OPERATION_COUNT: usize = 256;

/// Returns `None` if `node` only moves elements, or takes no feature.
pub(super) fn evaluate_operator(node: &mut Node) -> Option<Result<Tensor, NodeError>> {
    let operator = node.proto.operator.as_str();
    let takes_features = node.proto.inputs.iter().any(|name| node.interpreter.has_features(name));
    if !matches!(node.proto.domain.as_str(), "" | "ai.onnx" | "ai.onnx.ml") {
        return None;
    }
    Some(match operator {
        // An imputer of text encodes a constant to get its replacement.
        "LabelEncoder"
            if takes_features || node.load_input(0).is_ok_and(|input| input.is_constant()) =>
        {
            encode_labels(node)
        }
        _ if !takes_features => return None,
        // The second input gives only its type.
        "CastLike" if !node.interpreter.has_features(&node.proto.inputs[0]) => return None,
        "Identity"
        | "Shape"
        | "Reshape"
        | "Flatten"
        | "Squeeze"
        | "Unsqueeze"
        | "Transpose"
        | "Concat"
        | "Gather"
        | "Slice"
        | "ArrayFeatureExtractor"
        | "FeatureVectorizer" => return None,
        _ => transform_features(node, operator),
    })
}

fn transform_features(node: &mut Node, operator: &str) -> Result<Tensor, NodeError> {
    use Operation::{
        Absolute, Add, Divide, Equal, Exp, IsMissing, Less, LessOrEqual, Log, Maximum, Minimum,
        Multiply, Power, Select, Subtract,
    };
    let input = node.load_input(0)?;
    let data_type = input.data_type;
    let create_scalar = |value| Tensor::from_scalar(value, data_type);
    let mut combine_inputs = |operation, [first, second]: [usize; 2], data_type| {
        if node.proto.inputs.len() != 2 {
            return Err(unsupported::TREE_PREPROCESSING);
        }
        let operands = [&node.load_input(first)?, &node.load_input(second)?];
        apply_operation(node, operation, operands, data_type)
    };
    match operator {
        "Add" => combine_inputs(Add, [0, 1], data_type),
        "Sub" => combine_inputs(Subtract, [0, 1], data_type),
        "Mul" => combine_inputs(Multiply, [0, 1], data_type),
        "Div" => combine_inputs(Divide, [0, 1], data_type),
        "Pow" => combine_inputs(Power, [0, 1], data_type),
        "Min" | "And" => combine_inputs(Minimum, [0, 1], data_type),
        "Max" | "Or" => combine_inputs(Maximum, [0, 1], data_type),
        "Equal" => combine_inputs(Equal, [0, 1], DataType::Boolean),
        "Less" => combine_inputs(Less, [0, 1], DataType::Boolean),
        "Greater" => combine_inputs(Less, [1, 0], DataType::Boolean),
        "LessOrEqual" => combine_inputs(LessOrEqual, [0, 1], DataType::Boolean),
        "GreaterOrEqual" => combine_inputs(LessOrEqual, [1, 0], DataType::Boolean),
        "Neg" => apply_operation(node, Multiply, [&input, &create_scalar(-1.0)], data_type),
        "Sqrt" => apply_operation(node, Power, [&input, &create_scalar(0.5)], data_type),
        "Relu" => apply_operation(node, Maximum, [&input, &create_scalar(0.0)], data_type),
        "Not" => apply_operation(node, Equal, [&input, &create_scalar(0.0)], data_type),
        "Log" => apply_operation(node, Log, [&input], data_type),
        "Exp" => apply_operation(node, Exp, [&input], data_type),
        "Abs" => apply_operation(node, Absolute, [&input], data_type),
        "IsNaN" => apply_operation(node, IsMissing, [&input], DataType::Boolean),
        "Where" => {
            let (if_true, if_false) = (node.load_input(1)?, node.load_input(2)?);
            apply_operation(node, Select, [&input, &if_true, &if_false], if_true.data_type)
        }
        "Binarizer" => {
            let threshold = create_scalar(node.get_float("threshold", 0.0));
            apply_operation(node, Less, [&threshold, &input], data_type)
        }
        "Scaler" => {
            let (offsets, scales) =
                (node.get_vector("offset", 0.0)?, node.get_vector("scale", 1.0)?);
            let difference_type = if data_type.is_float() { data_type } else { DataType::Float32 };
            let differences = apply_operation(node, Subtract, [&input, &offsets], difference_type)?;
            apply_operation(node, Multiply, [&differences, &scales], DataType::Float32)
        }
        "Cast" | "CastLike" => cast_features(node, input),
        "Clip" => clip_features(node, input),
        "Imputer" => impute_features(node, &input),
        "OneHotEncoder" => encode_one_hot(node, input),
        _ => Err(unsupported::TREE_PREPROCESSING),
    }
}

/// Returns the element that computes `operation` on `operands`, which are constants and at least one
/// feature, all of one column.
fn create_feature(
    node: &mut Node,
    operation: Operation,
    operands: &[&Element],
    data_type: DataType,
) -> Result<Element, NodeError> {
    let column_index = operands.iter().find_map(|operand| Some(operand.as_feature()?.column_index));
    let column_index = column_index.ok_or(unsupported::TREE_PREPROCESSING)?;
    let mut operations = Vec::new();
    for operand in operands {
        match operand.as_feature() {
            Some(feature) if feature.column_index == column_index => {
                operations.extend_from_slice(&feature.operations)
            }
            _ => operations.push(Operation::new_constant(encode_constant(
                node,
                column_index,
                operand,
            )?)),
        }
    }
    operations.push(operation);
    operations.extend(data_type.to_input_type().map(Operation::Convert));
    operations.dedup_by(|second, first| matches!(first, Operation::Convert(_)) && first == second);
    if operations.len() > MAX_OPERATION_COUNT {
        return Err(NodeError::TooLarge { max: MAX_OPERATION_COUNT });
    }
    Ok(Element::Feature(Rc::new(ForestInput::new(column_index, operations))))
}

/// Returns a number itself, and the id of a text.
fn encode_constant(
    node: &mut Node,
    column_index: usize,
    constant: &Element,
) -> Result<f64, NodeError> {
    match constant {
        Element::Number(value) => Ok(*value),
        Element::Text(text) => Ok(get_state(node).builder.assign_category_id(column_index, text)),
        _ => Err(unsupported::TREE_PREPROCESSING),
    }
}

fn apply_operation<const COUNT: usize>(
    node: &mut Node,
    operation: Operation,
    operands: [&Tensor; COUNT],
    data_type: DataType,
) -> Result<Tensor, NodeError> {
    Tensor::zip_tensors(operands, data_type, |elements| {
        create_feature(node, operation.clone(), &elements, data_type)
    })
}

fn cast_features(node: &mut Node, input: Tensor) -> Result<Tensor, NodeError> {
    let code = node.get_cast_type_code()?;
    match DataType::from_repr(code).map(|data_type| (data_type, data_type.to_input_type())) {
        Some((data_type, _)) if data_type == input.data_type => Ok(input),
        Some((data_type, Some(input_type))) if input.data_type != DataType::String => {
            apply_operation(node, Operation::Convert(input_type), [&input], data_type)
        }
        _ => Err(NodeError::DataType { name: node.proto.inputs[0].clone(), data_type: code }),
    }
}

fn clip_features(node: &mut Node, mut tensor: Tensor) -> Result<Tensor, NodeError> {
    for (index, name, operation) in [(1, "min", Operation::Maximum), (2, "max", Operation::Minimum)]
    {
        let attribute = node
            .get_attribute(name)
            .map(|bound| Tensor::from_scalar(bound.float.into(), tensor.data_type));
        if let Some(bound) = node.load_optional_input(index)?.or(attribute) {
            if bound.elements.iter().any(|element| element.get_number().is_ok_and(f64::is_nan)) {
                return Err(NodeError::NonFinite);
            }
            tensor = apply_operation(node, operation, [&tensor, &bound], tensor.data_type)?;
        }
    }
    Ok(tensor)
}

fn impute_features(node: &mut Node, input: &Tensor) -> Result<Tensor, NodeError> {
    let (replaced_value, values) = if input.data_type.is_float() {
        (node.get_float("replaced_value_float", 0.0), node.get_list("imputed_value_floats"))
    } else {
        // skl2onnx writes NaN as the lowest int64.
        let value = node.get_integer("replaced_value_int64", 0);
        (
            if value == i64::MIN { f64::NAN } else { value as f64 },
            node.get_list("imputed_value_int64s"),
        )
    };
    let values = Tensor::from_elements(vec![values.len()], values, input.data_type)?;
    Tensor::zip_tensors([input, &values], input.data_type, |[element, value]| {
        let replacement = Operation::new_replacement(replaced_value, value.get_number()?);
        create_feature(node, replacement, &[element], input.data_type)
    })
}

/// An unknown category gives zeros, also where the operator would fail.
fn encode_one_hot(node: &mut Node, mut input: Tensor) -> Result<Tensor, NodeError> {
    node.ignore_attributes(&["zeros"]);
    let (integers, texts) = (node.get_list("cats_int64s"), node.get_list("cats_strings"));
    let (categories, data_type) = if input.data_type == DataType::String {
        (texts, DataType::String)
    } else {
        (integers, DataType::Int64)
    };
    if input.data_type.is_float() {
        input = apply_operation(
            node,
            Operation::Convert(zkpot_train::InputType::Integer),
            [&input],
            data_type,
        )?;
    }
    bind_texts(node, &input, &categories)?;
    let categories = Tensor::from_elements(vec![categories.len()], categories, data_type)?;
    let input = input.reshape_to([input.get_shape(), &[1]].concat())?;
    apply_operation(node, Operation::Equal, [&input, &categories], DataType::Float32)
}

/// Binds an encoder's texts to the schema's categories. A single text is what an imputer replaces.
fn bind_texts(node: &mut Node, input: &Tensor, keys: &[Element]) -> Result<(), NodeError> {
    if input.data_type == DataType::String {
        let texts: Vec<String> = keys.iter().map(Element::to_label).collect::<Result<_, _>>()?;
        let builder = &mut get_state(node).builder;
        for feature in input.elements.iter().filter_map(Element::as_feature) {
            builder.add_size(texts.len())?;
            if texts.len() > 1 {
                builder.binder.check_overlap(feature.column_index, &texts)?;
            }
            builder.binder.bind_categories(
                feature.column_index,
                &texts,
                MissingSupport::Placeholder,
            )?;
        }
    }
    Ok(())
}

fn encode_labels(node: &mut Node) -> Result<Tensor, NodeError> {
    let input = node.load_input(0)?;
    let (keys, _) = read_list(node, ["keys_floats", "keys_int64s", "keys_strings", "keys_tensor"])?;
    let (values, data_type) =
        read_list(node, ["values_floats", "values_int64s", "values_strings", "values_tensor"])?;
    let defaults = [
        Element::Number(node.get_float("default_float", -0.0)),
        Element::Number(node.get_integer("default_int64", -1) as f64),
        Element::from_utf8(node.get_string("default_string", "_Unused")),
    ];
    let default = match (read_tensor(node, "default_tensor")?, data_type) {
        (Some(tensor), _) => tensor.reshape_to(vec![1])?.list_elements().remove(0),
        (None, DataType::String) => defaults[2].clone(),
        (None, _) => defaults[usize::from(!data_type.is_float())].clone(),
    };
    if keys.len() != values.len() {
        return Err(NodeError::Malformed { item: "list of keys and values" });
    }
    bind_texts(node, &input, &keys)?;
    Tensor::zip_tensors([&input], data_type, |[element]| {
        get_state(node).builder.add_size(keys.len())?;
        let Some(feature) = element.as_feature() else {
            return Ok(keys
                .iter()
                .position(|key| key == element)
                .map_or(&default, |index| &values[index])
                .clone());
        };
        let mut encode = |constant| encode_constant(node, feature.column_index, constant);
        let entries =
            keys.iter().zip(&values).map(|(key, value)| Ok((encode(key)?, encode(value)?)));
        let entries: Vec<_> = entries.collect::<Result<_, NodeError>>()?;
        let lookup = Operation::new_lookup(entries, encode(&default)?);
        create_feature(node, lookup, &[element], data_type)
    })
}

/// Returns the content of the one attribute among `names`: floats, integers, texts and a tensor.
fn read_list(
    node: &mut Node,
    names: [&'static str; 4],
) -> Result<(Vec<Element>, DataType), NodeError> {
    if let Some(tensor) = read_tensor(node, names[3])? {
        return Ok((tensor.list_elements(), tensor.data_type));
    }
    let lists = names.into_iter().zip([DataType::Float32, DataType::Int64, DataType::String]);
    let mut lists = lists.map(|(name, data_type)| (node.get_list(name), data_type));
    lists
        .find(|(list, _)| !list.is_empty())
        .ok_or(NodeError::Malformed { item: "list of keys and values" })
}

pub(super) fn read_tensor(
    node: &mut Node,
    name: &'static str,
) -> Result<Option<Tensor>, NodeError> {
    let proto = node.get_attribute(name).and_then(|attribute| attribute.tensor.as_ref());
    proto.map(|proto| decode_constant(proto, node.interpreter.directory)).transpose()
}
