//! The supported operators, as functions on symbolic tensors.

mod arithmetic;
mod classification;
mod layout;

use super::error::{NodeError, unsupported};
use super::interpreter::Node;
use super::tensor::{Link, Tensor};

const STANDARD_DOMAINS: [&str; 3] = ["", "ai.onnx", "ai.onnx.ml"];

/// Returns the outputs of `node`.
pub(super) fn evaluate_operator(node: &mut Node) -> Result<Vec<Tensor>, NodeError> {
    let proto = node.proto;
    if !STANDARD_DOMAINS.contains(&proto.domain.as_str()) {
        return Err(describe_unsupported(&proto.operator));
    }
    let output = match proto.operator.as_str() {
        "Identity" => node.load_input(0),
        "Constant" => arithmetic::create_constant(node),
        "Cast" | "CastLike" => arithmetic::cast_tensor(node),
        "Dropout" => arithmetic::skip_dropout(node),
        "Imputer" => arithmetic::skip_imputer(node),
        "Add" => node.load_input(0)?.add_tensor(&node.load_input(1)?),
        "Sub" => arithmetic::subtract_inputs(node),
        "Mul" => node.load_input(0)?.multiply_tensor(&node.load_input(1)?),
        "Div" => {
            node.load_input(0)?.multiply_tensor(&node.load_input(1)?.map_constant(f64::recip)?)
        }
        "Neg" => node.load_input(0)?.multiply_tensor(&Tensor::from_scalar(-1.0)),
        "Sqrt" => node.load_input(0)?.map_constant(f64::sqrt),
        "Reciprocal" => node.load_input(0)?.map_constant(f64::recip),
        "Pow" => arithmetic::combine_constants(node, f64::powf),
        "Equal" => arithmetic::combine_constants(node, |first, second| f64::from(first == second)),
        "Where" => arithmetic::select_branch(node),
        "Scaler" => arithmetic::apply_scaler(node),
        "BatchNormalization" => arithmetic::normalize_batch(node),
        "MatMul" => node.load_input(0)?.multiply_matrix(&node.load_input(1)?),
        "Gemm" => arithmetic::apply_gemm(node),
        "Relu" => node.load_input(0)?.apply_relu(),

        "Shape" => layout::get_shape(node),
        "Reshape" => layout::reshape_tensor(node),
        "Flatten" => layout::flatten_tensor(node),
        "Squeeze" => layout::squeeze_axes(node),
        "Unsqueeze" => layout::unsqueeze_axes(node),
        "Transpose" => layout::transpose_axes(node),
        "Concat" => {
            layout::concatenate_tensors(&node.load_all_inputs()?, node.get_integer("axis", 1))
        }
        "FeatureVectorizer" => layout::vectorize_features(node),
        "Gather" => layout::gather_elements(
            &node.load_input(0)?,
            &node.load_input(1)?,
            node.get_integer("axis", 0),
        ),
        "Slice" => layout::slice_tensor(node),
        "ArrayFeatureExtractor" => classification::extract_features(node),

        "LinearClassifier" => return classification::apply_linear_classifier(node),
        "Sigmoid" => classification::apply_sigmoid(node.load_input(0)?),
        "Softmax" => {
            classification::apply_softmax(&node.load_input(0)?, node.get_integer("axis", -1))
        }
        "LogSoftmax" => {
            classification::apply_softmax(&node.load_input(0)?, node.get_integer("axis", -1))
                .map(|tensor| tensor.with_link(Link::LogSigmoid))
        }
        "Log" => classification::apply_logarithm(node.load_input(0)?),
        "Abs" => classification::apply_absolute_value(node.load_input(0)?),
        "ReduceSum" => classification::sum_probabilities(node),
        "Normalizer" => classification::normalize_probabilities(node),
        "ArgMax" => classification::select_class(node),
        "Greater" | "GreaterOrEqual" => {
            classification::compare_tensors(&node.load_input(0)?, &node.load_input(1)?)
        }
        "Less" | "LessOrEqual" => {
            classification::compare_tensors(&node.load_input(1)?, &node.load_input(0)?)
        }
        "Round" => classification::round_probability(node.load_input(0)?),
        "ZipMap" => classification::name_probabilities(node),
        operator => Err(describe_unsupported(operator)),
    };
    Ok(vec![output?])
}

fn describe_unsupported(operator: &str) -> NodeError {
    match operator {
        "Tanh" | "LeakyRelu" | "PRelu" | "Elu" | "Selu" | "Celu" | "Gelu" | "Erf" | "Mish"
        | "Softplus" | "Softsign" | "Swish" | "HardSigmoid" | "HardSwish" | "ThresholdedRelu" => {
            unsupported::ACTIVATION
        }
        "LinearRegressor" | "SVMRegressor" => unsupported::REGRESSOR,
        "MatMulInteger" => unsupported::QUANTIZED,
        _ if operator.starts_with("TreeEnsemble") => unsupported::TREES,
        _ if operator.to_lowercase().contains("quantize") || operator.starts_with("QLinear") => {
            unsupported::QUANTIZED
        }
        _ => unsupported::OPERATOR,
    }
}

/// Converts an index that counts from the end if it is negative.
fn resolve_index(index: i64, length: usize) -> Result<usize, NodeError> {
    usize::try_from(if index < 0 { index + length as i64 } else { index })
        .ok()
        .filter(|&index| index < length)
        .ok_or(NodeError::Malformed { item: "axis or index" })
}
