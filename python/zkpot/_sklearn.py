"""Converts a scikit-learn classifier or pipeline to ONNX. Importing this module takes a second."""

import re
from typing import Any

from onnx.helper import get_attribute_value
from skl2onnx import convert_sklearn, update_registered_converter
from skl2onnx.common.data_types import FloatTensorType, Int64TensorType, StringTensorType
from skl2onnx.common.shape_calculator import calculate_linear_classifier_output_shapes
from sklearn.compose import ColumnTransformer
from sklearn.utils.validation import check_is_fitted

# The converter ignores these, and so would give other predictions.
UNCONVERTED_LIGHTGBM_PARAMETERS = ["linear_tree", "linear_trees", "zero_as_missing"]
OPSETS = {"": 18, "ai.onnx.ml": 3}


def export_sklearn(
    estimator: Any, fitted_names: list[str], column_count: int, categories: dict[str, list[str]]
) -> bytes:
    """Returns the graph, which has one input per column if a step selects columns by name."""
    check_is_fitted(estimator)
    parts = [estimator, *estimator.get_params(deep=True).values()]
    for part in parts:
        register_booster(part)
    if fitted_names and any(isinstance(part, ColumnTransformer) for part in parts):
        inputs = [(name, choose_input_type(categories.get(name, []))) for name in fitted_names]
    else:
        width = getattr(estimator, "n_features_in_", column_count)
        inputs = [("features", FloatTensorType([None, width]))]
    graph = convert_sklearn(estimator, initial_types=inputs, target_opset=OPSETS)
    content: bytes = graph.SerializeToString()
    return content


def choose_input_type(categories: list[str]) -> Any:
    """Returns the type of a column's input. A numeric column has no `categories`."""
    if not categories:
        return FloatTensorType([None, 1])
    is_integer = all(re.fullmatch(r"-?\d+|true|false", category) for category in categories)
    return (Int64TensorType if is_integer else StringTensorType)([None, 1])


def register_booster(step: Any) -> None:
    """Makes a LightGBM, XGBoost or CatBoost classifier convertible as a step of a pipeline."""
    name, parser = type(step).__name__, None
    if name == "LGBMClassifier":
        from onnxmltools.convert.lightgbm.operator_converters import LightGbm

        for parameter in UNCONVERTED_LIGHTGBM_PARAMETERS:
            if step.get_params().get(parameter):
                raise ValueError(f"{parameter} is not supported within a pipeline")
        converter = LightGbm.convert_lightgbm
    elif name == "XGBClassifier":
        from onnxmltools.convert.xgboost.operator_converters import XGBoost

        converter = XGBoost.convert_xgboost
    elif name == "CatBoostClassifier":
        converter, parser = convert_catboost, parse_catboost
    else:
        return
    shape_calculator = calculate_linear_classifier_output_shapes
    options = {"nocl": [True, False], "zipmap": [True, False]}
    update_registered_converter(
        type(step), name, shape_calculator, converter, parser=parser, options=options
    )


def parse_catboost(scope: Any, model: Any, inputs: Any, custom_parsers: Any = None) -> Any:
    """Declares a classifier's two outputs, which skl2onnx infers only for its own base class."""
    operator = scope.declare_local_operator("CatBoostClassifier", model)
    operator.inputs = inputs
    operator.outputs.append(scope.declare_local_variable("label", Int64TensorType()))
    operator.outputs.append(scope.declare_local_variable("probabilities", FloatTensorType()))
    return operator.outputs


def convert_catboost(scope: Any, operator: Any, container: Any) -> None:
    """Adds the tree ensemble of CatBoost's own ONNX export to a pipeline's graph."""
    from catboost.utils import convert_to_onnx_object

    if operator.raw_operator.get_probability_threshold() != 0.5:
        raise ValueError("its ONNX export omits the probability threshold; pass threshold instead")
    node = convert_to_onnx_object(operator.raw_operator).graph.node[0]
    container.add_node(
        node.op_type,
        operator.input_full_names,
        operator.output_full_names,
        op_domain=node.domain,
        name=scope.get_unique_operator_name(node.op_type),
        **{attribute.name: get_attribute_value(attribute) for attribute in node.attribute},
    )
