//! The supported operators, as functions on symbolic tensors.

mod affine;
mod cells;
pub(super) mod classification;
mod elementwise;
mod layout;

use super::trees;
use crate::onnx::data_type::DataType;
use crate::onnx::error::{NodeError, describe_unsupported};
use crate::onnx::interpreter::{Node, Outputs};
use crate::onnx::link::Function;
use crate::onnx::tensor::Tensor;

/// Returns the outputs of `node`.
pub(super) fn evaluate_operator(node: &mut Node) -> Result<Outputs, NodeError> {
    if let Some(outputs) = trees::evaluate_operator(node) {
        return outputs;
    }
    let output = match (node.proto.domain.as_str(), node.proto.operator.as_str()) {
        ("" | "ai.onnx", operator) => evaluate_standard_operator(node, operator),
        ("ai.onnx.ml", "LinearClassifier") => return classification::apply_linear_classifier(node),
        ("ai.onnx.ml", "SVMClassifier") => return classification::apply_svm_classifier(node),
        ("ai.onnx.ml", "ArrayFeatureExtractor") => classification::extract_features(node),
        ("ai.onnx.ml", "Binarizer") => elementwise::binarize_input(node),
        ("ai.onnx.ml", "FeatureVectorizer") => layout::vectorize_features(node),
        ("ai.onnx.ml", "Imputer") => affine::apply_imputer(node),
        ("ai.onnx.ml", "LabelEncoder") => cells::encode_labels(node),
        ("ai.onnx.ml", "OneHotEncoder") => cells::encode_one_hot(node),
        ("ai.onnx.ml", "Normalizer") => classification::normalize_probabilities(node),
        ("ai.onnx.ml", "Scaler") => affine::apply_scaler(node),
        ("ai.onnx.ml", "ZipMap") => classification::name_probabilities(node),
        ("com.microsoft", "FusedGemm") => affine::apply_fused_gemm(node),
        (_, operator) => Err(describe_unsupported(operator)),
    };
    Ok(vec![Ok(output?)])
}

fn evaluate_standard_operator(node: &mut Node, operator: &str) -> Result<Tensor, NodeError> {
    match operator {
        "Identity" => node.load_input(0),
        "Constant" => affine::create_constant(node),
        "Dropout" => affine::skip_dropout(node),
        "BatchNormalization" => affine::normalize_batch(node),
        "MatMul" => node.load_input(0)?.multiply_matrix(&node.load_input(1)?),
        "Gemm" => affine::apply_gemm(node),

        "Cast" | "CastLike" => elementwise::cast_input(node),
        "Add" | "Sum" => elementwise::fold_inputs(node, Tensor::add_tensor),
        "Sub" => elementwise::fold_inputs(node, Tensor::subtract_tensor),
        "Mul" => elementwise::fold_inputs(node, Tensor::multiply_tensor),
        "Div" => elementwise::fold_inputs(node, elementwise::divide_tensors),
        "Pow" => elementwise::fold_inputs(node, elementwise::raise_to_power),
        "Neg" => node.load_input(0)?.scale_by(-1.0),
        "Abs" => node.load_input(0)?.map_elements(elementwise::take_absolute_value),
        "Relu" => elementwise::apply_relu(&node.load_input(0)?),
        "Max" => elementwise::fold_inputs(node, elementwise::take_maximum),
        "Min" => elementwise::fold_inputs(node, elementwise::take_minimum),
        "Clip" => elementwise::clip_input(node),
        "HardSigmoid" => elementwise::apply_hard_sigmoid(node),
        "Sigmoid" => node.load_input(0)?.apply_function(Function::Sigmoid),
        "Tanh" => node.load_input(0)?.apply_function(Function::Tanh),
        "Softplus" => node.load_input(0)?.apply_function(Function::Softplus),
        "Softsign" => node.load_input(0)?.apply_function(Function::Softsign),
        "Atan" => node.load_input(0)?.apply_function(Function::Atan),
        "Exp" => node.load_input(0)?.apply_function(Function::Exp),
        "Log" => cells::take_logarithm(node),
        "Sqrt" => node.load_input(0)?.apply_function(Function::Power(0.5)),
        "Reciprocal" => node.load_input(0)?.apply_function(Function::Power(-1.0)),
        "Round" => node.load_input(0)?.apply_function(Function::Round),
        "Floor" => node.load_input(0)?.apply_function(Function::Floor),
        "Ceil" => node.load_input(0)?.apply_function(Function::Ceil),
        "Greater" => elementwise::compare_inputs(node, [0, 1], f64::gt),
        "GreaterOrEqual" => elementwise::compare_inputs(node, [0, 1], f64::ge),
        "Less" => elementwise::compare_inputs(node, [1, 0], f64::gt),
        "LessOrEqual" => elementwise::compare_inputs(node, [1, 0], f64::ge),
        "Equal" => elementwise::fold_inputs(node, elementwise::test_equality),
        "Not" => elementwise::test_equality(
            &node.load_input(0)?,
            &Tensor::from_scalar(0.0, DataType::Boolean),
        ),
        "And" => cells::conjoin_inputs(node),
        "IsNaN" => cells::test_missing(node),
        "IsInf" => cells::test_infinite(node),
        "Where" => elementwise::select_branches(node),

        "Shape" => layout::get_shape(node),
        "Reshape" => layout::reshape_tensor(node),
        "Flatten" => layout::flatten_tensor(node),
        "Squeeze" => layout::squeeze_axes(node),
        "Unsqueeze" => layout::unsqueeze_axes(node),
        "Transpose" => layout::transpose_axes(node),
        "Concat" => {
            layout::concatenate_tensors(&node.load_all_inputs()?, node.get_integer("axis", 1))
        }
        "Gather" => cells::gather_or_embed(node),
        "Slice" => layout::slice_tensor(node),

        "Softmax" => {
            classification::apply_softmax(&node.load_input(0)?, node.get_integer("axis", -1))
        }
        "LogSoftmax" => {
            classification::apply_softmax(&node.load_input(0)?, node.get_integer("axis", -1))?
                .apply_function(Function::Log)
        }
        "ReduceSum" => classification::sum_classes(&node.load_input(0)?, node),
        "ReduceLogSumExp" => {
            let exponentials = node.load_input(0)?.apply_function(Function::Exp)?;
            classification::sum_classes(&exponentials, node)?.apply_function(Function::Log)
        }
        "ArgMax" => classification::select_class(&node.load_input(0)?, node),
        "ArgMin" => classification::select_class(&node.load_input(0)?.scale_by(-1.0)?, node),
        operator => Err(describe_unsupported(operator)),
    }
}
