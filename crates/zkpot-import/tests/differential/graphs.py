"""Generates ONNX classifiers from a seed, with every operator that the importer accepts.

Half of the graphs have small integer weights, so that many rows lie exactly on the decision
boundary. Some use constructs that have no exact integer model and must be refused.
"""

import random
from dataclasses import dataclass
from typing import Any, Literal

import numpy as np
from onnx import helper, numpy_helper

FEATURE_COUNT = 4
ML = "ai.onnx.ml"

OutputKind = Literal["label", "probability", "log_probability", "logit"]


@dataclass
class Case:
    model: Any
    input_type: Any
    output_kind: OutputKind
    # The values of --positive-label and --threshold.
    positive_label: str | None
    threshold: float | None
    has_imputer: bool


class GraphBuilder:
    def __init__(self, seed: int) -> None:
        self.rng = random.Random(seed)
        self.nodes: list[Any] = []
        self.initializers: list[Any] = []
        self.has_integer_weights = self.draw_flag()
        self.float_type = self.rng.choice([np.float32, np.float32, np.float32, np.float64])
        self.input_type = self.rng.choice([self.float_type] * 3 + [np.int64, np.int32, np.float16])
        self.positive_label: str | None = None
        self.has_imputer = False

    def draw_flag(self, probability: float = 0.5) -> bool:
        return self.rng.random() < probability

    def draw_branch(self, *branches: Any) -> Any:
        return self.rng.choice(branches)()

    def draw_weights(self, *shape: int) -> Any:
        values = [
            self.rng.randint(-2, 2) if self.has_integer_weights else self.rng.gauss(0, 1)
            for _ in range(int(np.prod(shape)))
        ]
        return np.reshape(values, shape) / 2

    def add_constant(self, value: Any, data_type: Any = None) -> str:
        tensor = numpy_helper.from_array(np.array(value, data_type or self.float_type))
        if self.draw_flag(0.1):
            return self.add_node("Constant", value=tensor)
        tensor.name = f"constant{len(self.initializers)}"
        self.initializers.append(tensor)
        return str(tensor.name)

    def add_integers(self, *values: int) -> str:
        return self.add_constant(values, np.int64)

    def add_node(self, operator: str, *inputs: Any, output_count: int = 1, **options: Any) -> str:
        """Returns the first output. Output i is that name followed by i underscores."""
        names = [item if isinstance(item, str) else self.add_constant(item) for item in inputs]
        outputs = [f"node{len(self.nodes)}" + "_" * index for index in range(output_count)]
        self.nodes.append(helper.make_node(operator, names, outputs, **options))
        return outputs[0]

    def add_cast(self, tensor: str, data_type: Any) -> str:
        if data_type is not object and self.draw_flag():
            return self.add_node("CastLike", tensor, self.add_constant(0, data_type))
        return self.add_node(
            "Cast", tensor, to=helper.np_dtype_to_tensor_dtype(np.dtype(data_type))
        )

    def add_input(self) -> str:
        node, x = self.add_node, "x"
        if self.input_type is np.int64 and self.draw_flag(0.6):
            x = self.draw_branch(
                lambda: node("Mul", x, self.add_integers(2)),
                lambda: node("Div", x, self.add_integers(2)),
                lambda: node(
                    "Imputer", x, domain=ML, imputed_value_int64s=[1], replaced_value_int64=-(2**63)
                ),
            )
        x = self.add_cast(x, self.float_type)
        if self.input_type is np.float32 and self.draw_flag(0.3):
            self.has_imputer = True
            x = node("Mul", x, [2, -1, 0.5, 1]) if self.draw_flag() else x
            for _ in range(self.rng.randint(1, 2)):
                values = (4 * self.draw_weights(self.rng.choice([1, FEATURE_COUNT]))).tolist()
                x = node(
                    "Imputer",
                    x,
                    domain=ML,
                    imputed_value_floats=values,
                    replaced_value_float=np.nan,
                )
        return x

    def add_layout_step(self, x: str) -> str:
        node, integers = self.add_node, self.add_integers
        order = integers(*self.rng.sample(range(FEATURE_COUNT), FEATURE_COUNT))

        def rotate_columns() -> str:
            # Integer division truncates towards 0, so the split is at 1 or -1.
            quotient = node("Div", node("Shape", x, start=1), integers(self.rng.choice([3, -3])))
            split = node("Mul", quotient, integers(3))
            tail = node("Slice", x, split, integers(2**63 - 1), integers(1))
            return node("Concat", tail, node("Slice", x, integers(0), split, integers(-1)), axis=1)

        def interleave_columns() -> str:
            square = node("Reshape", x, integers(0, 2, -1))
            return node("Flatten", node("Transpose", square, perm=[0, 2, 1]))

        return str(
            self.draw_branch(
                rotate_columns,
                interleave_columns,
                lambda: node("Gather", x, node("Sub", order, integers(FEATURE_COUNT)), axis=-1),
                lambda: node("ArrayFeatureExtractor", x, order, domain=ML),
                lambda: node("Squeeze", node("Unsqueeze", x, integers(1)), integers(-2)),
                lambda: node("Dropout", node("Identity", x)),
                lambda: node("Where", self.add_constant([1, 0, 0, 1], bool), x, node("Neg", x)),
            )
        )

    def add_arithmetic_step(self, x: str) -> str:
        node, weights = self.add_node, self.draw_weights(FEATURE_COUNT)

        def add_float32_node(operator: str, **options: Any) -> str:
            return self.add_cast(node(operator, x, domain=ML, **options), self.float_type)

        return str(
            self.draw_branch(
                lambda: node("Sub", weights, x),
                lambda: node("Sum", x, weights, node("Mul", x, -0.5)),
                lambda: node("Div", x, node("Sqrt", node("Pow", [2, -1, 4, 2], 2))),
                lambda: node(
                    "Add", x, self.add_round_trip(self.add_constant(3 * weights), np.int32)
                ),
                lambda: node(
                    "BatchNormalization",
                    x,
                    [1, -1, 2, 1],
                    weights,
                    -weights,
                    [3.5] * 4,
                    epsilon=0.5,
                ),
                lambda: add_float32_node("Scaler", offset=weights.tolist(), scale=[0.5] * 4),
                lambda: add_float32_node("FeatureVectorizer", inputdimensions=[FEATURE_COUNT]),
                lambda: self.add_round_trip(x, self.rng.choice([np.float64, np.int64, bool])),
            )
        )

    def add_round_trip(self, tensor: str, data_type: Any) -> str:
        return self.add_cast(self.add_cast(tensor, data_type), self.float_type)

    def add_layer(self, x: str, input_count: int, output_count: int) -> str:
        node, weights = self.add_node, self.draw_weights(input_count, output_count)
        biases = self.draw_weights(output_count) * self.draw_flag(0.7)
        return str(
            self.draw_branch(
                lambda: node("Add", node("MatMul", x, weights), biases),
                lambda: node("Gemm", x, weights.T, biases, transB=1, alpha=-1.0, beta=0.5),
            )
        )

    def add_hidden_layer(self, x: str, input_count: int, output_count: int) -> str:
        node = self.add_node
        if self.float_type is np.float32 and self.draw_flag(0.15):
            weights = self.draw_weights(input_count, output_count)
            biases = self.draw_weights(output_count)
            return node("FusedGemm", x, weights, biases, domain="com.microsoft", activation="Relu")
        sums, bound = self.add_layer(x, input_count, output_count), self.rng.choice([0, 0, 0.5])
        return str(
            self.draw_branch(
                lambda: node("Relu", sums),
                lambda: node("Max", bound, sums),
                lambda: node("Min", sums, bound),
                lambda: node("Clip", sums, bound),
            )
        )

    def add_sigmoid(self, z: str) -> str:
        node = self.add_node
        return str(
            self.draw_branch(
                lambda: node("Sigmoid", z),
                lambda: node("Sub", 1, node("Sigmoid", z)),
                lambda: node("Reciprocal", node("Add", node("Exp", node("Neg", z)), 1)),
                lambda: node("Div", 1, node("Add", 1, node("Exp", z))),
                lambda: node("Div", node("Exp", z), node("Add", 1, node("Exp", z))),
            )
        )

    def add_probability(self, z: str) -> str:
        node = self.add_node
        return str(
            self.draw_branch(
                lambda: self.add_sigmoid(z),
                lambda: node("Pow", self.add_sigmoid(z), 2),
                lambda: node("Add", node("Mul", node("Tanh", z), 0.5), 0.5),
                lambda: node("Clip", z, 0, 1),
                lambda: self.add_float32_function("HardSigmoid", z, alpha=0.25),
            )
        )

    def add_float32_function(self, operator: str, z: str, **options: Any) -> str:
        """Applies an operator that onnxruntime lacks in float64."""
        result = self.add_node(operator, self.add_cast(z, np.float32), **options)
        return self.add_cast(result, self.float_type)

    def add_score_function(self, z: str) -> str:
        node = self.add_node
        return str(
            self.draw_branch(
                lambda: z,
                lambda: self.add_probability(z),
                lambda: node(self.rng.choice(["Relu", "Exp", "Round", "Floor", "Ceil", "Abs"]), z),
                lambda: node("Sub", 0.5, node("Sqrt", node("Relu", z))),
                lambda: node("Pow", z, self.rng.choice([2, 3, 3])),
                lambda: node("Neg", node("Log", self.add_sigmoid(z))),
                lambda: self.add_round_trip(z, self.rng.choice([np.int64, np.int8, bool])),
                lambda: self.add_float32_function(
                    self.rng.choice(["Softplus", "Softsign", "Atan"]), z
                ),
            )
        )

    def add_class_probabilities(self, z: str) -> str:
        """Turns the logits of two classes into two probabilities."""
        node, axis = self.add_node, self.add_integers(1)

        def add_complement() -> str:
            p = self.add_probability(node("Gather", z, self.add_integers(0), axis=1))
            pair = node("Concat", node("Sub", 1, p), p, axis=1)
            return str(
                self.draw_branch(
                    lambda: pair,
                    lambda: node("Div", pair, node("ReduceSum", node("Abs", pair), axis)),
                    lambda: self.add_float32_function("Normalizer", pair, domain=ML, norm="L1"),
                )
            )

        return str(
            self.draw_branch(
                add_complement,
                lambda: self.add_sigmoid(z),
                lambda: node("Softmax", z),
                lambda: node("Exp", node("LogSoftmax", z, axis=1)),
                lambda: node("Exp", node("Sub", z, node("ReduceLogSumExp", z, axis))),
                lambda: node("Div", node("Exp", z), node("ReduceSum", node("Exp", z), axis)),
            )
        )

    def add_label(self, index: str) -> str:
        """Turns an int64 class index into a label."""
        node, integers = self.add_node, self.add_integers
        if self.draw_flag(0.3):
            classes = self.draw_classes()
            table = self.add_constant(classes, object if "fraud" in classes else np.int64)
            if self.draw_flag():
                return node("ArrayFeatureExtractor", table, index, domain=ML)
            return node("Gather", table, index)
        return str(
            self.draw_branch(
                lambda: index,
                lambda: node("Sub", integers(1), index),
                lambda: node("Equal", index, integers(self.rng.randint(0, 1))),
                lambda: node("Not", self.add_cast(index, bool)),
                lambda: node("Where", self.add_cast(index, bool), integers(0), integers(1)),
                lambda: self.add_cast(index, self.rng.choice([np.uint8, np.float32, object])),
            )
        )

    def draw_classes(self) -> list[Any]:
        choices: list[list[Any]] = [[0, 1], [1, 0], [-1, 1], ["fraud", "ok"]]
        classes = self.rng.choice(choices)
        self.positive_label = "fraud" if "fraud" in classes else "1"
        return classes

    def add_classifier(self, x: str, width: int) -> tuple[str, OutputKind]:
        is_label = self.draw_flag()
        classes = self.draw_classes() if is_label else [0, 1]
        name = "classlabels_strings" if "fraud" in classes else "classlabels_ints"
        transform = self.rng.choice(["NONE", "LOGISTIC", "SOFTMAX"] * 3 + ["SOFTMAX_ZERO"])
        options: dict[str, Any] = {name: classes, "post_transform": transform}
        if self.draw_flag(0.25):
            operator = "SVMClassifier"
            options["support_vectors"] = self.draw_weights(3 * width).tolist()
            options["coefficients"] = self.draw_weights(3).tolist()
            options["rho"] = self.draw_weights(1).tolist()
            options |= {"vectors_per_class": [2, 1], "kernel_params": [0.5, 1.0, 3.0]}
        else:
            operator, score_count = "LinearClassifier", self.rng.choice([1, 2, 2])
            options["coefficients"] = self.draw_weights(score_count * width).tolist()
            options["intercepts"] = self.draw_weights(score_count).tolist()
        label = self.add_node(operator, x, domain=ML, output_count=2, **options)
        if is_label:
            return label, "label"
        scores = label + "_"
        if self.draw_flag():
            scores = self.add_node("ZipMap", scores, domain=ML, classlabels_int64s=classes)
        return scores, "logit" if transform == "NONE" else "probability"

    def add_head(self, x: str, width: int) -> tuple[str, OutputKind]:
        node = self.add_node

        def add_logits(count: int) -> str:
            return self.add_layer(x, width, count)

        def add_comparison() -> tuple[str, OutputKind]:
            operands = [self.add_score_function(add_logits(1)), self.rng.choice([0, 0.3, 0.5, 0.5])]
            operator = self.rng.choice(["Greater", "GreaterOrEqual", "Less", "LessOrEqual"])
            flag = node(operator, *self.rng.sample(operands, 2))
            return self.add_label(self.add_cast(flag, np.int64)), "label"

        def add_rounding() -> tuple[str, OutputKind]:
            p = self.add_probability(add_logits(1))
            index = self.draw_branch(
                lambda: node("Round", p),
                lambda: node("Add", p, 0.5),
                lambda: self.add_float32_function("Binarizer", p, domain=ML, threshold=0.5),
            )
            return self.add_label(self.add_cast(index, np.int64)), "label"

        def add_selection() -> tuple[str, OutputKind]:
            z = self.add_class_probabilities(add_logits(2)) if self.draw_flag() else add_logits(2)
            options = {name: self.rng.randint(0, 1) for name in ["keepdims", "select_last_index"]}
            index = node(self.rng.choice(["ArgMax", "ArgMin"]), z, axis=1, **options)
            return self.add_label(index), "label"

        result: tuple[str, OutputKind] = self.draw_branch(
            *[add_comparison] * 4,
            *[add_selection] * 2,
            *[lambda: self.add_classifier(x, width)] * 2,
            add_rounding,
            lambda: (add_logits(self.rng.randint(1, 2)), "logit"),
            lambda: (self.add_probability(add_logits(1)), "probability"),
            lambda: (self.add_class_probabilities(add_logits(2)), "probability"),
            lambda: (node("Log", self.add_class_probabilities(add_logits(2))), "log_probability"),
        )
        return result


def generate_case(seed: int) -> Case:
    builder = GraphBuilder(seed)
    x, width = builder.add_input(), FEATURE_COUNT
    for _ in range(builder.rng.randint(0, 3)):
        x = builder.rng.choice([builder.add_layout_step, builder.add_arithmetic_step])(x)
    for _ in range(builder.rng.choice([0, 0, 1, 1, 2])):
        next_width = builder.rng.choice([1, 2, 4, 4, 6])
        x, width = builder.add_hidden_layer(x, width, next_width), next_width
    output, kind = builder.add_head(x, width)
    type_code = helper.np_dtype_to_tensor_dtype(np.dtype(builder.input_type))
    graph = helper.make_graph(
        builder.nodes,
        f"seed{seed}",
        [helper.make_tensor_value_info("x", type_code, [None, FEATURE_COUNT])],
        [helper.make_empty_tensor_value_info(output)],
        builder.initializers,
    )
    opsets = [helper.make_opsetid(*pair) for pair in [("", 18), (ML, 1), ("com.microsoft", 1)]]
    return Case(
        model=helper.make_model(graph, opset_imports=opsets, ir_version=9),
        input_type=builder.input_type,
        output_kind=kind,
        positive_label=builder.positive_label,
        threshold=None if kind == "label" else builder.rng.choice([None, 0.2, 0.7]),
        has_imputer=builder.has_imputer,
    )
