"""Converts a scikit-learn classifier or pipeline to ONNX. Importing this module takes a second."""

import copy
import json
import math
import re
from functools import partial
from typing import Any

from onnx.helper import get_attribute_value, make_node
from skl2onnx import convert_sklearn, update_registered_converter
from skl2onnx.common._registration import get_converter
from skl2onnx.common.data_types import FloatTensorType, Int64TensorType, StringTensorType
from skl2onnx.common.shape_calculator import calculate_linear_classifier_output_shapes
from skl2onnx.operator_converters.imputer_op import convert_sklearn_imputer
from sklearn.compose import ColumnTransformer
from sklearn.impute import SimpleImputer
from sklearn.pipeline import FeatureUnion, Pipeline
from sklearn.preprocessing import FunctionTransformer, KBinsDiscretizer, OneHotEncoder
from sklearn.utils.validation import check_is_fitted

from zkpot import _precision
from zkpot._encoders import check_infrequent_categories, tabulate_encoders
from zkpot._exporters import WIDENED_FLOAT32, is_instance, list_parts
from zkpot._threshold_wrappers import replace_threshold_wrapper

# The converter ignores these, and so would give other predictions.
UNCONVERTED_LIGHTGBM_PARAMETERS = ["linear_tree", "linear_trees", "zero_as_missing"]
BOOSTER_NAMES = [
    "CatBoostClassifier",
    "HistGradientBoostingClassifier",
    "LGBMClassifier",
    "XGBClassifier",
]
OPSETS = {"": 18, "ai.onnx.ml": 3}

# skl2onnx passes this option to a pipeline's classifier, but LinearSVC does not declare it.
get_converter("SklearnLinearSVC").get_allowed_options().setdefault("zipmap", [True, False])


def export_sklearn(
    estimator: Any,
    fitted_names: list[str],
    column_count: int,
    categories: dict[str, list[str]],
    numeric_names: set[str],
    float_type: str,
    has_own_threshold: bool,
) -> tuple[bytes, set[int]]:
    """Returns the graph, and the indexes of the columns for which it has no input.

    It has one input per column if a step selects columns by name.
    """
    is_widened = float_type == WIDENED_FLOAT32
    float_type = "float64" if is_widened else float_type
    check_is_fitted(estimator)
    estimator = replace_threshold_wrapper(copy.deepcopy(estimator), has_own_threshold)
    parts = list_parts(estimator)
    for part in parts:
        if hasattr(part, "_predictors"):
            _precision.round_thresholds(part)
        elif isinstance(part, Pipeline):
            steps = [step for step in part.steps if step[1] not in (None, "passthrough")]
            part.steps = steps or [("identity", FunctionTransformer())]
        elif isinstance(part, ColumnTransformer) and hasattr(part, "transformers_"):
            select_by_index(part)
        check_categorical_splits(part)
        register_booster(part)
    classifiers = [part for part in parts if hasattr(part, "predict")]
    missing_values = take_missing_values(classifiers)
    pipelines = [part for part in classifiers if isinstance(part, Pipeline) and is_fitted(part)]
    for pipeline in pipelines:
        check_infrequent_categories(pipeline, numeric_names)
    text_names = tabulate_encoders(pipelines, categories)
    if text_names or (fitted_names and any(isinstance(part, ColumnTransformer) for part in parts)):
        inputs = [
            (
                f"column_input_{index}",
                choose_input_type(categories.get(name, []), name in text_names),
            )
            for index, name in enumerate(fitted_names)
        ]
    else:
        width = getattr(estimator, "n_features_in_", column_count)
        inputs = [("features", FloatTensorType([None, width]))]
    # scikit-learn imputes NaN but not None, and the graph cannot distinguish the two.
    has_none = any(None in names for part in parts for names in getattr(part, "categories_", []))
    has_scaled_trees = any(map(is_tree_model, parts)) and any(
        type(part) in _precision.SCALER_TYPES or getattr(part, "func", None) for part in parts
    )
    converters: dict[type, Any] = {
        SimpleImputer: partial(convert_imputer, has_none=has_none, is_unrounded=has_scaled_trees),
        FunctionTransformer: partial(_precision.convert_function, float_type=float_type),
    }
    if has_scaled_trees:
        converters |= dict.fromkeys(
            _precision.SCALER_TYPES, partial(_precision.convert_scaler, float_type=float_type)
        )
    model = convert_sklearn(
        estimator,
        initial_types=inputs,
        target_opset=OPSETS,
        custom_conversion_functions=converters,
        custom_shape_calculators={
            SimpleImputer: declare_imputer_output,
            FunctionTransformer: declare_function_output,
        },
    )
    if has_scaled_trees:
        _precision.defer_rounding(model.graph, is_widened)
    for value in missing_values:
        make_value_missing(model.graph, value)
    used_names = {name for node in model.graph.node for name in node.input}
    for unused in [value for value in model.graph.input if value.name not in used_names]:
        model.graph.input.remove(unused)
    dropped_indexes = {index for index, (name, _) in enumerate(inputs) if name not in used_names}
    return model.SerializeToString(), dropped_indexes


def select_by_index(transformer: Any) -> None:
    """Replaces a `ColumnTransformer`'s names, which skl2onnx finds only if they are identifiers."""
    indexes = transformer._transformer_to_input_indices
    transformer.transformers_ = [
        (name, step, list(map(int, indexes[name]))) for name, step, _ in transformer.transformers_
    ]


def is_fitted(pipeline: Any) -> bool:
    """Returns whether `pipeline` was fitted on named columns, unlike a wrapper's template."""
    return hasattr(pipeline, "feature_names_in_")


def is_tree_model(part: Any) -> bool:
    """Returns whether `part` is a decision tree or a boosted ensemble."""
    return hasattr(part, "tree_") or type(part).__name__ in BOOSTER_NAMES


def check_categorical_splits(part: Any) -> None:
    """Refuses the categorical features that the converters would export as plain numbers."""
    is_categorical = getattr(part, "is_categorical_", None)
    has_splits = is_categorical is not None and any(is_categorical)
    if is_instance(part, "xgboost", "XGBModel") and part.__sklearn_is_fitted__():
        has_splits = "c" in (part.get_booster().feature_types or [])
    if has_splits or getattr(getattr(part, "booster_", None), "pandas_categorical", None):
        raise ValueError(
            f"the ONNX converter loses the categories of {type(part).__name__}; give it numbers "
            "from a OneHotEncoder step, or pass a LightGBM or XGBoost model without a wrapper"
        )


def has_sparse_output(step: Any) -> bool:
    """Returns whether `step`, or for a pipeline any of its steps, outputs a sparse matrix."""
    if isinstance(step, Pipeline):
        return any(has_sparse_output(child) for _, child in step.steps)
    if isinstance(step, FeatureUnion):
        return any(has_sparse_output(child) for _, child in step.transformer_list)
    if isinstance(step, OneHotEncoder):
        return bool(step.sparse_output)
    if isinstance(step, KBinsDiscretizer):
        return bool(step.encode == "onehot")
    return bool(getattr(step, "sparse_output_", False))


def take_missing_values(classifiers: list[Any]) -> set[float]:
    """Returns the numbers that XGBoost reads as missing: its parameter, and a sparse matrix's 0.

    It resets that parameter, which the converter refuses.
    """
    boosters = [part for part in classifiers if is_instance(part, "xgboost", "XGBModel")]
    values = {float(booster.missing) for booster in boosters if booster.missing is not None}
    for booster in boosters:
        booster.missing = math.nan
    if boosters and any(map(has_sparse_output, classifiers)):
        values.add(0.0)
    return {value for value in values if not math.isnan(value)}


def make_value_missing(graph: Any, value: float) -> None:
    """Replaces `value` by NaN before each ensemble."""
    for index, node in reversed(list(enumerate(graph.node))):
        if node.op_type.startswith("TreeEnsemble"):
            output_name = f"features_without_{value}_{index}"
            values: dict[str, Any] = {
                "replaced_value_float": value,
                "imputed_value_floats": [math.nan],
            }
            imputer = make_node("Imputer", node.input, [output_name], domain=node.domain, **values)
            node.input[0] = output_name
            graph.node.insert(index, imputer)


def count_outputs(imputer: Any) -> int:
    """Returns the number of columns that `imputer` outputs."""
    return len(imputer.get_feature_names_out())


def declare_imputer_output(operator: Any) -> None:
    """Sets the type of a `SimpleImputer`'s output. skl2onnx omits the indicators."""
    shape = [None, count_outputs(operator.raw_operator)]
    operator.outputs[0].type = type(operator.inputs[0].type)(shape)


def declare_function_output(operator: Any) -> None:
    """Sets the type of a `FunctionTransformer`'s output, which has a column for each input."""
    shape = [None, sum(value.get_second_dimension() for value in operator.inputs)]
    is_identity = operator.raw_operator.func is None
    operator.outputs[0].type = (type(operator.inputs[0].type) if is_identity else FloatTensorType)(
        shape
    )


def convert_imputer(
    scope: Any, operator: Any, container: Any, *, has_none: bool, is_unrounded: bool
) -> None:
    """Converts a `SimpleImputer`. For text, skl2onnx needs a text in place of the default NaN."""
    imputer = operator.raw_operator
    is_float = all(isinstance(value.type, FloatTensorType) for value in operator.inputs)
    is_text = isinstance(operator.inputs[0].type, StringTensorType)
    changes_columns = imputer.add_indicator or count_outputs(imputer) != imputer.n_features_in_
    if _precision.is_plain_imputer(imputer) and (changes_columns or (is_unrounded and is_float)):
        _precision.convert_plain_imputer(scope, operator, container)
        return
    if imputer.add_indicator:
        raise ValueError("add_indicator needs missing_values=nan, or an encoder as the next step")
    if is_text and not isinstance(operator.raw_operator.missing_values, str):
        if has_none:
            raise ValueError("its SimpleImputer passed None on as a category; replace None by NaN")
        operator.raw_operator = copy.copy(operator.raw_operator).set_params(missing_values="")
    convert_sklearn_imputer(scope, operator, container)


def choose_input_type(categories: list[str], is_text: bool) -> Any:
    """Returns the type of a column's input. A numeric column has no `categories`."""
    if not categories:
        return FloatTensorType([None, 1])
    is_integer = all(re.fullmatch(r"-?\d+|true|false", category) for category in categories)
    return (Int64TensorType if is_integer and not is_text else StringTensorType)([None, 1])


def register_booster(step: Any) -> None:
    """Makes a LightGBM, XGBoost or CatBoost classifier convertible as a step of a pipeline."""
    name, parser = type(step).__name__, None
    options = {"nocl": [True, False], "zipmap": [True, False]}
    if name == "LGBMClassifier":
        for parameter in UNCONVERTED_LIGHTGBM_PARAMETERS:
            if step.get_params().get(parameter):
                raise ValueError(f"{parameter} is not supported within a pipeline")
        converter = convert_lightgbm
        # A calibration takes the raw score from the releases that have this method.
        if hasattr(step, "decision_function"):
            options["raw_scores"] = [True, False]
    elif name == "XGBClassifier":
        from onnxmltools.convert.xgboost.operator_converters import XGBoost

        if step.__sklearn_is_fitted__():
            # The converter accepts only generated names.
            step.get_booster().feature_names = None
        converter = XGBoost.convert_xgboost
    elif name == "CatBoostClassifier":
        convert_catboost_labels(step)
        converter, parser = convert_catboost, parse_catboost
    else:
        return
    shape_calculator = calculate_linear_classifier_output_shapes
    update_registered_converter(
        type(step), name, shape_calculator, converter, parser=parser, options=options
    )


def convert_lightgbm(scope: Any, operator: Any, container: Any) -> None:
    """Converts an `LGBMClassifier`. Unlike onnxmltools, it follows the option `raw_scores`."""
    from onnxmltools.convert.lightgbm.operator_converters import LightGbm

    start = len(container.nodes)
    LightGbm.convert_lightgbm(scope, operator, container)
    if container.get_options(operator.raw_operator, fail=False).get("raw_scores"):
        for node in container.nodes[start:]:
            for attribute in node.attribute:
                if attribute.name == "post_transform":
                    attribute.s = b"NONE"


def convert_catboost_labels(model: Any) -> None:
    """Replaces Boolean labels and floats such as 1.0, which CatBoost cannot export, by integers."""
    if not model.is_fitted() or "class_params" not in model.get_metadata():
        return
    parameters = json.loads(model.get_metadata()["class_params"])
    labels = parameters.get("class_names", [])
    if labels and all(not isinstance(label, str) and label == int(label) for label in labels):
        parameters.update(class_label_type="Integer", class_names=list(map(int, labels)))
        model.get_metadata()["class_params"] = json.dumps(parameters)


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
