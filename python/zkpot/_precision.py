"""Exports scalers, imputers and functions of numbers with scikit-learn's own arithmetic.

skl2onnx computes in float32, and multiplies by a reciprocal. Its result can be one unit in the last
digit from scikit-learn's, which moves every row whose value equals a split's threshold.
"""

from typing import Any

import numpy as np
from onnx import TensorProto
from onnx.helper import make_node, np_dtype_to_tensor_dtype
from skl2onnx.operator_converters.function_transformer import convert_sklearn_function_transformer
from sklearn.preprocessing import MaxAbsScaler, MinMaxScaler, RobustScaler, StandardScaler

SCALER_TYPES = [MaxAbsScaler, MinMaxScaler, RobustScaler, StandardScaler]
FUNCTION_OPERATORS = {np.abs: "Abs", np.log: "Log", np.log1p: "Log", np.sqrt: "Sqrt"}
# Marks the nodes that take unrounded values.
NODE_PREFIX = "unrounded"
LAYOUT_OPERATORS = {"ArrayFeatureExtractor", "Concat", "Gather", "Identity", "Reshape", "Slice"}


def add_node(
    scope: Any, container: Any, operator: str, inputs: list[Any], **attributes: Any
) -> Any:
    """Adds a node whose `inputs` are names or constant arrays, and returns its output's name."""
    names = []
    for value in inputs:
        if not isinstance(value, str):
            name = scope.get_unique_variable_name("constant")
            data_type = np_dtype_to_tensor_dtype(value.dtype)
            container.add_initializer(name, data_type, list(value.shape), value.ravel())
            value = name
        names.append(value)
    output = scope.get_unique_variable_name(NODE_PREFIX)
    node_name = scope.get_unique_operator_name(NODE_PREFIX)
    container.add_node(operator, names, output, name=node_name, **attributes)
    return output


def add_input(scope: Any, operator: Any, container: Any, dtype: Any) -> Any:
    """Returns the name of the operator's inputs as one matrix of `dtype`."""
    data_type = np_dtype_to_tensor_dtype(np.dtype(dtype))
    names = [
        add_node(scope, container, "Cast", [name], to=data_type)
        for name in operator.input_full_names
    ]
    return add_node(scope, container, "Concat", names, axis=1)


def add_output(scope: Any, operator: Any, container: Any, name: str) -> None:
    """Makes the tensor `name` the operator's output."""
    node_name = scope.get_unique_operator_name(NODE_PREFIX)
    container.add_node("Identity", name, operator.output_full_names, name=node_name)


def convert_scaler(scope: Any, operator: Any, container: Any, *, float_type: str) -> None:
    """Converts one of `SCALER_TYPES`, in `float_type` unless its parameters are float32."""
    scaler = operator.raw_operator
    if isinstance(scaler, MinMaxScaler):
        steps, bounds = [("Mul", scaler.scale_), ("Add", scaler.min_)], scaler.feature_range
    else:
        mean = scaler.mean_ if getattr(scaler, "with_mean", False) else None
        steps, bounds = [("Sub", getattr(scaler, "center_", mean)), ("Div", scaler.scale_)], (-1, 1)
    steps = [(name, operand) for name, operand in steps if operand is not None]
    dtype = "float32" if steps and steps[0][1].dtype == np.float32 else float_type
    if isinstance(scaler, StandardScaler):
        steps = [(name, operand.astype(dtype)) for name, operand in steps]
    if getattr(scaler, "clip", False):
        steps += [("Max", np.array([bounds[0]], dtype)), ("Min", np.array([bounds[1]], dtype))]
    output = add_input(scope, operator, container, dtype)
    for name, operand in steps:
        output = add_node(scope, container, name, [output, operand])
    add_output(scope, operator, container, output)


def convert_function(scope: Any, operator: Any, container: Any, *, float_type: str) -> None:
    """Converts a `FunctionTransformer` whose function is one of `FUNCTION_OPERATORS`."""
    function = operator.raw_operator.func
    if function is None:
        convert_sklearn_function_transformer(scope, operator, container)
        return
    if function not in FUNCTION_OPERATORS or operator.raw_operator.kw_args:
        raise ValueError(
            f"its FunctionTransformer has the function {getattr(function, '__name__', function)}; "
            "pass numpy.log1p itself or, before trees, also numpy.log, numpy.sqrt or numpy.abs"
        )
    output = add_input(scope, operator, container, float_type)
    output = add_node(scope, container, "Cast", [output], to=TensorProto.DOUBLE)
    if function is np.log1p:
        output = add_node(scope, container, "Add", [output, np.ones(1)])
    output = add_node(scope, container, FUNCTION_OPERATORS[function], [output])
    add_output(scope, operator, container, output)


def is_plain_imputer(imputer: Any) -> bool:
    """Returns whether `imputer` replaces NaN by numbers."""
    return bool(
        not any(isinstance(value, str) for value in imputer.statistics_)
        and isinstance(imputer.missing_values, float)
        and np.isnan(imputer.missing_values)
    )


def convert_plain_imputer(scope: Any, operator: Any, container: Any) -> None:
    """Converts a `SimpleImputer` without rounding its values, and with its indicators."""
    imputer = operator.raw_operator
    values = imputer.statistics_
    values = values if values.dtype.kind == "f" else values.astype(np.float64)
    features = add_input(scope, operator, container, values.dtype)
    is_missing = add_node(scope, container, "IsNaN", [features])
    output = add_node(scope, container, "Where", [is_missing, np.nan_to_num(values), features])
    # The imputer drops a column that had no value in training.
    output = add_node(
        scope, container, "Gather", [output, np.flatnonzero(~np.isnan(values))], axis=1
    )
    if imputer.add_indicator and len(indexes := imputer.indicator_.features_) > 0:
        data_type = np_dtype_to_tensor_dtype(values.dtype)
        flags = add_node(scope, container, "Cast", [is_missing], to=data_type)
        flags = add_node(scope, container, "Gather", [flags, indexes], axis=1)
        output = add_node(scope, container, "Concat", [output, flags], axis=1)
    add_output(scope, operator, container, output)


def round_thresholds(booster: Any) -> None:
    """Rounds the float64 thresholds of histogram boosting to the nearest float32.

    skl2onnx rounds them down, which moves a value that equals a threshold to the right.
    """
    for predictors in booster._predictors:
        for predictor in predictors:
            predictor.nodes["num_threshold"] = predictor.nodes["num_threshold"].astype(np.float32)


def defer_rounding(graph: Any, has_float32_inputs: bool) -> None:
    """Keeps values in float64 up to the first node that skl2onnx converted."""
    unrounded_names = set()
    for value in graph.input:
        if value.type.tensor_type.elem_type == TensorProto.FLOAT:
            if not has_float32_inputs:
                value.type.tensor_type.elem_type = TensorProto.DOUBLE
            unrounded_names.add(value.name)
    nodes: list[Any] = []
    for node in graph.node:
        is_own = node.name.startswith(NODE_PREFIX) or node.output[0].startswith(NODE_PREFIX)
        if is_own or node.op_type in LAYOUT_OPERATORS:
            if is_own or not unrounded_names.isdisjoint(node.input):
                unrounded_names.update(node.output)
        else:
            for index, name in enumerate(node.input):
                if name in unrounded_names:
                    # A Concat may have mixed both types, and then has that of its first input.
                    for data_type in [TensorProto.DOUBLE, TensorProto.FLOAT]:
                        output = f"rounded_{len(nodes)}"
                        nodes.append(make_node("Cast", [node.input[index]], [output], to=data_type))
                        node.input[index] = output
        nodes.append(node)
    del graph.node[:]
    graph.node.extend(nodes)
