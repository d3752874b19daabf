//! Constructed graphs. The exports of real libraries are in `tests/onnx.rs`.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use zkpot_model::{FeatureColumn, FeatureSchema};
use zkpot_train::{SourceModel, SourceNetwork};

use super::data_type::DataType;
use super::proto::{AttributeProto, GraphProto, NodeProto, TensorProto, ValueInfoProto};
use super::*;
use crate::options::ImportOptions;

fn create_constant(name: &str, dimensions: &[i64], values: &[f64]) -> TensorProto {
    TensorProto {
        name: name.into(),
        dimensions: dimensions.to_vec(),
        data_type: DataType::Float64 as i32,
        double_data: values.to_vec(),
        ..TensorProto::default()
    }
}

fn get_domain(operator: &str) -> String {
    if ML_OPERATORS.split(' ').any(|name| name == operator) { "ai.onnx.ml" } else { "" }.into()
}

fn create_schema() -> FeatureSchema {
    let columns = ["a", "b"].map(|name| FeatureColumn::new_linear(name, 10.0, 0.5));
    FeatureSchema::new(columns.into(), "label".into()).unwrap()
}

/// Parses `"operator input... output"`.
fn parse_node(text: &str) -> NodeProto {
    let mut words: Vec<String> = text.split(' ').map(String::from).collect();
    let (outputs, operator) = (vec![words.pop().unwrap()], words.remove(0));
    NodeProto {
        domain: get_domain(&operator),
        operator,
        inputs: words,
        outputs,
        ..NodeProto::default()
    }
}

/// Folds a graph whose input is `x`, with two features, and whose output is the last node's.
fn fold_nodes(
    nodes: Vec<NodeProto>,
    initializers: Vec<TensorProto>,
) -> Result<SourceNetwork, OnnxError> {
    let declare = |name: &str| vec![ValueInfoProto { name: name.into(), value_type: None }];
    let outputs = declare(&nodes.last().unwrap().outputs[0]);
    let graph = GraphProto { nodes, initializers, inputs: declare("x"), outputs };
    match import_graph(&graph, "", None, &create_schema(), &ImportOptions::default())?.source {
        SourceModel::Network(network) => Ok(network),
        forest => panic!("expected a network, found {forest:?}"),
    }
}

fn fold_text(nodes: &[&str]) -> Result<SourceNetwork, OnnxError> {
    let initializers = vec![
        create_constant("w", &[2, 1], &[3.0, -1.0]),
        create_constant("wide", &[2, 129], &[1.0; 258]),
        create_constant("three", &[2, 3], &[1.0; 6]),
        create_constant("nan", &[2], &[1.0, f64::NAN]),
        create_constant("zero", &[], &[0.0]),
        create_constant("fifth", &[], &[0.2]),
        create_constant("huge", &[1 << 40, 1 << 40], &[]),
    ];
    fold_nodes(nodes.iter().copied().map(parse_node).collect(), initializers)
}

#[test]
fn schema_and_comparison_fold_into_the_layer() {
    let model = fold_text(&["MatMul x w z", "Sigmoid z p", "Less p fifth label"]).unwrap();
    let model = model.to_schema_units(&create_schema()).unwrap();
    let [layer] = model.get_layers() else { panic!("expected one layer") };
    assert_eq!(layer.weights, ndarray::array![[-1.5], [0.5]]);
    assert!((layer.biases[0] - (0.25f64.ln() - 20.0)).abs() < 1e-12);
}

#[test]
fn only_a_strict_comparison_excludes_the_tie() {
    // The rows' scores are -1, 0 and 1.
    let rows = ndarray::array![[1.0, 4.0], [1.0, 3.0], [1.0, 2.0]];
    for (operator, expected) in [
        ("Greater", [false, false, true]),
        ("GreaterOrEqual", [false, true, true]),
        ("Less", [true, false, false]),
        ("LessOrEqual", [true, true, false]),
    ] {
        let model = fold_text(&["MatMul x w z", &format!("{operator} z zero label")]).unwrap();
        let logits = model.network.compute_logits(rows.clone());
        assert_eq!(logits.mapv(|logit| logit >= model.min_logit).to_vec(), expected, "{operator}");
    }
}

#[test]
fn attribute_that_the_operator_does_not_read_is_refused() {
    let attribute = AttributeProto { name: "broadcast".into(), ..AttributeProto::default() };
    let node = NodeProto { attributes: vec![attribute], ..parse_node("Add x x y") };
    let message = fold_nodes(vec![node], Vec::new()).unwrap_err().to_string();
    assert!(message.contains("attribute \"broadcast\" is not supported"), "{message}");
}

#[test]
fn unsupported_graphs_name_the_node_and_the_cause() {
    let cases: [(&[&str], &str); 13] = [
        (
            &["Sigmoid x p", "Transpose p t", "ArgMax t y"],
            "(ArgMax): it is not a monotone function",
        ),
        (&["Add x nan y"], "node \"y\" (Add): a parameter is NaN"),
        (&["Div x zero y"], "node \"y\" (Div): a parameter is NaN or infinite"),
        (&["Mul x x y"], "node \"y\" (Mul): it is not an affine function"),
        (&["Relu x h", "Add h x y"], "node \"y\" (Add): it joins different layers"),
        (&["Sigmoid x h", "MatMul h w y"], "node \"y\" (MatMul): it adds nonlinear functions"),
        (
            &["MatMul x wide z", "Relu z h"],
            "node \"h\" (Relu): expected 1 to 128 units in a hidden layer, found 129",
        ),
        (
            &["Relu x a", "Relu a b", "Relu b c", "Relu c d"],
            "node \"d\" (Relu): expected at most 3 hidden layers",
        ),
        (&["MatMul x three y"], "tensor \"y\": found 3 class scores"),
        (
            &["MatMul x w z", "Softmax z y"],
            "node \"y\" (Softmax): its axis does not hold two class scores",
        ),
        (&["DynamicQuantizeLinear x y"], "already quantized"),
        (&["Add x huge y"], "node \"y\" (Add): the tensors exceed the limit"),
        (&["Add x y y"], "the tensor \"y\" is not defined"),
    ];
    for (nodes, expected) in cases {
        let message = fold_text(nodes).unwrap_err().to_string();
        assert!(message.contains(expected), "{nodes:?}: {message}");
    }
}

const OPERATORS: &str = "Identity Constant Cast CastLike Dropout Add Sub Mul Div Neg Sqrt Pow Equal Not Where \
    BatchNormalization MatMul Gemm Relu Max Min Clip Shape Reshape Flatten Squeeze Unsqueeze Transpose Concat Gather \
    Slice Sigmoid Softmax Exp Log Abs ReduceSum ReduceLogSumExp ArgMax Greater Round IsNaN IsInf And";
const ML_OPERATORS: &str = "Imputer Scaler FeatureVectorizer ArrayFeatureExtractor LinearClassifier SVMClassifier \
    Normalizer Binarizer ZipMap OneHotEncoder LabelEncoder";
const ATTRIBUTE_NAMES: &str = "axis axes perm shape start end starts ends steps keepdims to transA transB value_ints \
    offset coefficients intercepts classlabels_ints cats_int64s keys_int64s values_floats";
const TENSOR_NAMES: [&str; 6] = ["x", "x", "c0", "c1", "t0", ""];

fn generate_integer() -> impl Strategy<Value = i64> {
    prop_oneof![8 => -2i64..4, 1 => select(&[i64::MIN, i64::MAX, 1 << 19][..])]
}

fn generate_node() -> impl Strategy<Value = NodeProto> {
    let split_words =
        |text: &'static str| select(text.split(' ').map(String::from).collect::<Vec<_>>());
    let attribute =
        (split_words(ATTRIBUTE_NAMES), generate_integer(), vec(generate_integer(), 0..3)).prop_map(
            |(name, integer, integers)| {
                let floats = integers.iter().map(|&value| value as f32).collect();
                AttributeProto { name, integer, integers, floats, ..AttributeProto::default() }
            },
        );
    let inputs = vec(select(&TENSOR_NAMES[..]).prop_map(String::from), 0..6);
    (
        prop_oneof![4 => split_words(OPERATORS), 1 => split_words(ML_OPERATORS)],
        inputs,
        prop_oneof![Just(Vec::new()), vec(attribute, 0..8)],
        select(&["x", "t0"][..]),
    )
        .prop_map(|(operator, inputs, attributes, output)| NodeProto {
            domain: get_domain(&operator),
            operator,
            inputs,
            attributes,
            outputs: vec![output.into()],
            ..NodeProto::default()
        })
}

fn generate_constant(name: &'static str) -> impl Strategy<Value = TensorProto> {
    (vec(0i64..3, 0..4), vec(generate_integer(), 8)).prop_map(move |(dimensions, values)| {
        let element_count = dimensions.iter().product::<i64>() as usize;
        let values: Vec<f64> = values[..element_count].iter().map(|&value| value as f64).collect();
        create_constant(name, &dimensions, &values)
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases.max(30_000), ..ProptestConfig::default() })]

    #[test]
    fn random_graphs_fold_to_a_model_of_the_schema_or_fail(
        nodes in vec(generate_node(), 1..4),
        initializers in [generate_constant("c0"), generate_constant("c1")],
    ) {
        if let Ok(model) = fold_nodes(nodes, initializers.into()) {
            prop_assert_eq!(model.network.get_architecture().get_input_count(), model.inputs.unwrap().variables.len());
        }
    }
}
