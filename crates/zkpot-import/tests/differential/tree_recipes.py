"""The ways to train and save a tree ensemble. Each gives the library's own predictions."""

import gzip
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import catboost
import lightgbm
import numpy as np
import onnx
import onnxmltools
import onnxruntime
import pandas as pd
import skl2onnx
import xgboost
from onnxmltools.convert.common.data_types import FloatTensorType
from sklearn import ensemble, preprocessing
from sklearn.compose import ColumnTransformer
from sklearn.decomposition import PCA
from sklearn.impute import SimpleImputer
from sklearn.pipeline import make_pipeline
from sklearn.tree import DecisionTreeClassifier
from tree_tables import LABEL, Table

THRESHOLD = 0.3
# The importer rounds a share of votes to this many steps.
VOTE_STEP_COUNT = 20_000


@dataclass
class Export:
    content: bytes
    predictions: Any
    # Of the positive class, if the model has them.
    probabilities: Any = None
    arguments: list[str] = field(default_factory=list)


# Takes a table, and a path that it may write to.
Recipe = Callable[[Table, Path], Export]


def encode_frames(table: Table, category_columns: list[str]) -> tuple[Any, Any]:
    """Gives both frames the training rows' categories, so that an unseen category is missing."""
    training, benchmark = table.training.drop(columns=LABEL), table.benchmark.drop(columns=LABEL)
    for name in category_columns:
        # The order of the categories is the library's to keep.
        categories = training[name].dropna().unique()
        for frame in (training, benchmark):
            values = frame[name].where(frame[name].isin(categories))
            frame[name] = pd.Categorical(values, categories)
    return training, benchmark


def select_numbers(table: Table) -> tuple[Any, Any, list[str]]:
    names = [name for name in table.training if name not in [*table.get_text_columns(), LABEL]]
    training, benchmark = (
        rows[names].to_numpy(float) for rows in (table.training, table.benchmark)
    )
    return training, benchmark, ["--input-columns", ",".join(names)]


def split_for_stopping(features: Any, labels: Any) -> tuple[Any, Any, list[tuple[Any, Any]]]:
    count = len(labels) * 3 // 4
    return features[:count], labels[:count], [(features[count:], labels[count:])]


def export_lightgbm(
    table: Table, _path: Path, frame: str = "categories", stops_early: bool = False, **settings: Any
) -> Export:
    model: Any = lightgbm.LGBMClassifier(n_jobs=1, verbose=-1, **settings)
    labels, options, arguments = table.training[LABEL], dict[str, Any](), list[str]()
    if frame == "array":
        training, benchmark, arguments = select_numbers(table)
        names = arguments[1].split(",")
        options["categorical_feature"] = [
            names.index(name) for name in table.get_category_columns() if name in names
        ]
    elif frame == "integers":
        training, benchmark = encode_frames(table, table.get_text_columns())
        options["categorical_feature"] = table.get_category_columns()
    else:
        training, benchmark = encode_frames(table, table.get_category_columns())
        if frame == "ordered":
            name = table.categorical_columns[0]
            training[name], benchmark[name] = (
                rows[name].cat.as_ordered() for rows in (training, benchmark)
            )
    if stops_early:
        training, labels, options["eval_set"] = split_for_stopping(training, labels)
        options["callbacks"] = [lightgbm.early_stopping(20, verbose=False)]
    model.fit(training, labels, **options)
    content = model.booster_.model_to_string().encode()
    return Export(
        content, model.predict(benchmark), model.predict_proba(benchmark)[:, 1], arguments
    )


def export_xgboost(table: Table, path: Path, frame: str = "categories", **settings: Any) -> Export:
    labels, options, arguments = table.training[LABEL], dict[str, Any](), list[str]()
    if frame == "array":
        training, benchmark, arguments = select_numbers(table)
        is_category = [name in table.get_category_columns() for name in arguments[1].split(",")]
        settings["feature_types"] = ["c" if flag else "q" for flag in is_category]
    else:
        training, benchmark = encode_frames(table, table.get_category_columns())
        if not all(
            str(text).isascii() for name in table.get_text_columns() for text in training[name]
        ):
            # XGBoost garbles such categories, and then confuses those that have become equal.
            for name in table.get_category_columns():
                benchmark[name] = benchmark[name].cat.codes.replace(-1, np.nan)
            benchmark = benchmark.to_numpy(float)
    if "early_stopping_rounds" in settings:
        training, labels, options["eval_set"] = split_for_stopping(training, labels)
    model: Any = xgboost.XGBClassifier(n_jobs=1, enable_categorical=True, **settings)
    model.fit(training, labels, verbose=False, **options).save_model(path.with_suffix(".json"))
    predictions, probabilities = model.predict(benchmark), model.predict_proba(benchmark)[:, 1]
    if predictions.ndim == 2:
        predictions = predictions.argmax(axis=1)
    if settings.get("objective") in ("binary:hinge", "binary:logitraw"):
        probabilities = None
    return Export(path.with_suffix(".json").read_bytes(), predictions, probabilities, arguments)


def export_catboost(table: Table, path: Path, variant: str = "", **settings: Any) -> Export:
    names, arguments = table.get_category_columns(), list[str]()
    fillers = dict.fromkeys(table.get_text_columns(), "nan" if settings else "Missing")
    training, benchmark = (
        rows.drop(columns=LABEL).fillna(fillers) for rows in (table.training, table.benchmark)
    )
    labels, options = table.training[LABEL], dict[str, Any]()
    if variant == "word_labels":
        labels, arguments = labels.map({0: "ok", 1: "fraud"}), ["--positive-label", "fraud"]
    elif variant == "early_stopping":
        training, labels, options["eval_set"] = split_for_stopping(training, labels)
    settings = {"iterations": 60, "one_hot_max_size": 255, "thread_count": 1} | settings
    model = catboost.CatBoostClassifier(
        cat_features=names, verbose=False, allow_writing_files=False, **settings
    )
    model.fit(training, labels, **options)
    if variant == "rescaled":
        model.set_scale_and_bias(0.7, 0.4)
        model.set_probability_threshold(0.6)
    model.save_model(str(path), format="json")
    positive_class = "fraud" if variant == "word_labels" else 1
    probabilities = model.predict_proba(benchmark)[:, list(model.classes_).index(positive_class)]
    predictions = np.ravel(model.predict(benchmark)) == positive_class
    return Export(gzip.compress(path.read_bytes(), 1), predictions, probabilities, arguments)


def run_graph(graph: Any, inputs: dict[str, Any]) -> Any:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads, options.log_severity_level = 1, 3
    return onnxruntime.InferenceSession(graph.SerializeToString(), options).run(None, inputs)


def export_pipeline(
    table: Table,
    _path: Path,
    create_classifier: Callable[[], Any],
    create_scaler: Callable[[], Any] = preprocessing.StandardScaler,
    is_ordinal: bool = False,
) -> Export:
    """The reference is onnxruntime, because the export rounds the scalers to float32."""
    texts = table.get_text_columns()
    integers = [name for name in table.get_category_columns() if name not in texts]
    numbers = [name for name in table.training if name not in [*texts, *integers, LABEL]]
    training, benchmark = (
        rows.drop(columns=LABEL)
        .fillna(dict.fromkeys(texts, ""))
        .astype(dict.fromkeys(numbers, np.float32) | dict.fromkeys(texts, object))
        for rows in (table.training, table.benchmark)
    )
    # skl2onnx renames an input with a space, and then does not find it.
    training.columns = benchmark.columns = training.columns.str.replace(" ", "_")
    numbers = [name.replace(" ", "_") for name in numbers]
    if is_ordinal:
        encode_texts = preprocessing.OrdinalEncoder(
            handle_unknown="use_encoded_value", unknown_value=-1
        )
    else:
        imputer = SimpleImputer(missing_values="", strategy="most_frequent")
        encode_texts = make_pipeline(imputer, preprocessing.OneHotEncoder(handle_unknown="ignore"))
    steps = [
        ("numbers", make_pipeline(SimpleImputer(strategy="median"), create_scaler()), numbers),
        ("texts", encode_texts, texts),
    ]
    if integers:
        steps.append(("integers", preprocessing.OneHotEncoder(drop="first"), integers))
    model = make_pipeline(ColumnTransformer(steps, sparse_threshold=0), create_classifier())
    model.fit(training, table.training[LABEL])
    graph = skl2onnx.to_onnx(model, training[:1])
    inputs = {name: benchmark[[name]].to_numpy() for name in benchmark}
    # onnxruntime leaves a tie of votes to rounding, and scikit-learn gives it to the first class.
    probabilities = np.array([row[1] for row in run_graph(graph, inputs)[1]])
    if not isinstance(model[-1], ensemble.GradientBoostingClassifier):
        probabilities = np.round(probabilities * VOTE_STEP_COUNT) / VOTE_STEP_COUNT
    return Export(graph.SerializeToString(), probabilities > 0.5, probabilities)


def export_converted(table: Table, path: Path, library: str, tree_count: int = 20) -> Export:
    """Converts a model on numbers to ONNX."""
    training, benchmark, arguments = select_numbers(table)
    training, benchmark = training.astype(np.float32), benchmark.astype(np.float32)
    labels, types = table.training[LABEL], [("rows", FloatTensorType([None, training.shape[1]]))]
    model: Any
    if library == "lightgbm":
        names = arguments[1].split(",")
        indexes = [names.index(name) for name in table.get_category_columns() if name in names]
        model = lightgbm.LGBMClassifier(n_estimators=tree_count, num_leaves=8, n_jobs=1, verbose=-1)
        model.fit(training, labels, categorical_feature=indexes)
        graph = onnxmltools.convert_lightgbm(model, initial_types=types, zipmap=False)
    elif library == "xgboost":
        model = xgboost.XGBClassifier(n_estimators=tree_count, n_jobs=1).fit(training, labels)
        graph = onnxmltools.convert_xgboost(model, initial_types=types)
    elif library == "catboost":
        model = catboost.CatBoostClassifier(
            tree_count, thread_count=1, verbose=False, allow_writing_files=False
        )
        model.fit(training, labels).save_model(str(path), format="onnx")
        graph = onnx.load_from_string(path.read_bytes())
    else:
        model = ensemble.HistGradientBoostingClassifier(max_iter=tree_count).fit(training, labels)
        graph = skl2onnx.to_onnx(model, training[:1], options={"zipmap": False})
    predictions, probabilities = run_graph(graph, {graph.graph.input[0].name: benchmark})
    return Export(
        graph.SerializeToString(),
        predictions,
        np.array([row[1] for row in probabilities]),
        arguments,
    )


def export_random_graph(
    table: Table, _path: Path, is_opset_5: bool, is_averaged: bool = False
) -> Export:
    """Builds a regressor with every kind of comparison, and a sigmoid after it."""
    _, benchmark, arguments = select_numbers(table)
    benchmark = benchmark.astype(np.float32)
    rng = np.random.default_rng(int(np.nansum(benchmark)))
    tree_count, split_count = 12, 15
    shape = (tree_count, split_count)
    features = rng.integers(0, benchmark.shape[1], shape).ravel()
    modes = rng.integers(0, 7 if is_opset_5 else 6, shape).ravel()
    # onnxruntime takes only integers as members of a set, and truncates a value for some sets.
    has_fractions = np.any(benchmark % 1 > 0, axis=0)
    modes[(modes == 6) & has_fractions[features]] = 0
    # Thresholds that occur in the rows tell strict comparisons from the others.
    values = np.nan_to_num(benchmark[rng.integers(0, len(benchmark), (4, features.size)), features])
    missing_flags = rng.integers(0, 2, features.size)
    weights = rng.normal(size=tree_count * (split_count + 1)).astype(np.float32)
    weights *= tree_count if is_averaged else 1
    tree_ids, node_ids = np.indices(shape).reshape(2, -1)
    children = {"true": 2 * node_ids + 1, "false": 2 * node_ids + 2}
    attributes: dict[str, Any] = {"n_targets": 1}
    to_tensor = onnx.numpy_helper.from_array
    if is_opset_5:
        sets = np.vstack([values, np.full(features.size, np.nan, np.float32)])[:, modes == 6]
        for side, ids in children.items():
            is_leaf = ids >= split_count
            leaf_ids = tree_ids * (split_count + 1) + ids - split_count
            attributes[f"nodes_{side}nodeids"] = np.where(
                is_leaf, leaf_ids, tree_ids * split_count + ids
            )
            attributes[f"nodes_{side}leafs"] = is_leaf.astype(int)
        attributes |= {
            "aggregate_function": int(not is_averaged),
            "tree_roots": np.arange(tree_count) * split_count,
            "nodes_featureids": features,
            "nodes_modes": to_tensor(modes.astype(np.uint8)),
            "nodes_splits": to_tensor(values[0]),
            "nodes_missing_value_tracks_true": missing_flags,
            "membership_values": to_tensor(sets.T.ravel()),
            "leaf_targetids": np.zeros(weights.size, int),
            "leaf_weights": to_tensor(weights),
        }
    else:

        def append_leaves(items: Any, filler: Any) -> Any:
            return np.hstack(
                [items.reshape(shape), np.full((tree_count, split_count + 1), filler)]
            ).ravel()

        names = np.array([f"BRANCH_{name}" for name in ("LEQ", "LT", "GTE", "GT", "EQ", "NEQ")])
        all_tree_ids, all_node_ids = np.indices((tree_count, 2 * split_count + 1)).reshape(2, -1)
        attributes |= {
            f"nodes_{side}nodeids": append_leaves(ids, 0) for side, ids in children.items()
        }
        attributes |= {
            "aggregate_function": "AVERAGE" if is_averaged else "SUM",
            "base_values": [0.2],
            "nodes_treeids": all_tree_ids,
            "nodes_nodeids": all_node_ids,
            "nodes_featureids": append_leaves(features, 0),
            "nodes_modes": append_leaves(names[modes], "LEAF"),
            "nodes_values": append_leaves(values[0], 0.0),
            "nodes_missing_value_tracks_true": append_leaves(missing_flags, 0),
            "target_treeids": all_tree_ids[all_node_ids >= split_count],
            "target_nodeids": all_node_ids[all_node_ids >= split_count],
            "target_ids": np.zeros(weights.size, int),
            "target_weights": weights,
        }
    attributes = {
        name: value.tolist() if isinstance(value, np.ndarray) else value
        for name, value in attributes.items()
    }
    operator = "TreeEnsemble" if is_opset_5 else "TreeEnsembleRegressor"
    nodes = [
        onnx.helper.make_node(operator, ["rows"], ["margin"], domain="ai.onnx.ml", **attributes),
        onnx.helper.make_node("Sigmoid", ["margin"], ["probability"]),
    ]
    inputs, outputs = (
        [onnx.helper.make_tensor_value_info(name, onnx.TensorProto.FLOAT, [None, width])]
        for name, width in [("rows", benchmark.shape[1]), ("probability", 1)]
    )
    opsets = [
        onnx.helper.make_opsetid("", 17),
        onnx.helper.make_opsetid("ai.onnx.ml", 5 if is_opset_5 else 3),
    ]
    graph = onnx.helper.make_model(
        onnx.helper.make_graph(nodes, "trees", inputs, outputs), opset_imports=opsets, ir_version=10
    )
    probabilities = run_graph(graph, {"rows": benchmark})[0].ravel()
    return Export(graph.SerializeToString(), probabilities >= 0.5, probabilities, arguments)


def with_classifier(classifier_type: Any, settings: dict[str, Any], **options: Any) -> Recipe:
    create_classifier = partial(classifier_type, random_state=0, **settings)
    return partial(export_pipeline, create_classifier=create_classifier, **options)


# Each library at its default size.
DEFAULT_RECIPES: dict[str, Recipe] = {
    "lightgbm": export_lightgbm,
    "xgboost": export_xgboost,
    "catboost": partial(export_catboost, iterations=1000),
    "random_forest": with_classifier(ensemble.RandomForestClassifier, {"max_depth": 10}),
    "gradient_boosting": with_classifier(ensemble.GradientBoostingClassifier, {}),
}

_lightgbm = partial(export_lightgbm, n_estimators=25)
_xgboost = partial(export_xgboost, n_estimators=20)
VARIANT_RECIPES: dict[str, Recipe] = {
    "lightgbm_categories": _lightgbm,
    "lightgbm_integer_categories": partial(_lightgbm, frame="integers"),
    "lightgbm_ordered_categories": partial(_lightgbm, frame="ordered"),
    "lightgbm_array": partial(_lightgbm, frame="array"),
    "lightgbm_zero_as_missing": partial(_lightgbm, zero_as_missing=True),
    "lightgbm_no_missing": partial(_lightgbm, use_missing=False),
    "lightgbm_dart": partial(_lightgbm, boosting_type="dart", sigmoid=1.7),
    "lightgbm_forest": partial(_lightgbm, boosting_type="rf", subsample=0.6, subsample_freq=1),
    "lightgbm_early_stopping": partial(export_lightgbm, stops_early=True, learning_rate=0.5),
    "lightgbm_two_classes": partial(_lightgbm, objective="multiclass", num_class=2),
    "lightgbm_cross_entropy": partial(_lightgbm, objective="cross_entropy"),
    "lightgbm_large_trees": partial(_lightgbm, n_estimators=8, num_leaves=600, min_child_samples=1),
    "xgboost_categories": _xgboost,
    "xgboost_one_hot": partial(_xgboost, max_cat_to_onehot=100, base_score=0.2),
    "xgboost_array": partial(_xgboost, frame="array"),
    "xgboost_dart": partial(_xgboost, booster="dart", rate_drop=0.3),
    "xgboost_early_stopping": partial(
        export_xgboost,
        early_stopping_rounds=20,
        learning_rate=0.9,
        num_parallel_tree=2,
        subsample=0.8,
    ),
    "xgboost_pruned": partial(_xgboost, tree_method="approx", gamma=3),
    "xgboost_raw": partial(_xgboost, objective="binary:logitraw"),
    "xgboost_hinge": partial(_xgboost, objective="binary:hinge"),
    "xgboost_two_classes": partial(_xgboost, objective="multi:softprob", num_class=2),
    "catboost_categories": export_catboost,
    "catboost_missing_as_largest": partial(export_catboost, nan_mode="Max"),
    "catboost_word_labels": partial(export_catboost, variant="word_labels"),
    "catboost_rescaled": partial(export_catboost, variant="rescaled"),
    "catboost_early_stopping": partial(export_catboost, variant="early_stopping", learning_rate=1),
    "catboost_depthwise": partial(export_catboost, grow_policy="Depthwise"),
    "catboost_lossguide": partial(export_catboost, grow_policy="Lossguide"),
    "catboost_deep": partial(export_catboost, depth=10, iterations=8),
    "catboost_two_classes": partial(export_catboost, loss_function="MultiClass"),
    "onnx_lightgbm": partial(export_converted, library="lightgbm"),
    "onnx_xgboost": partial(export_converted, library="xgboost"),
    "onnx_catboost": partial(export_converted, library="catboost"),
    "onnx_histogram_boosting": partial(export_converted, library="sklearn"),
    "onnx_regressor": partial(export_random_graph, is_opset_5=False),
    "onnx_regressor_averaged": partial(export_random_graph, is_opset_5=False, is_averaged=True),
    "onnx_opset_5": partial(export_random_graph, is_opset_5=True),
    "onnx_opset_5_averaged": partial(export_random_graph, is_opset_5=True, is_averaged=True),
    "sklearn_tied_votes": with_classifier(ensemble.RandomForestClassifier, {"n_estimators": 10}),
    "sklearn_extra_trees": with_classifier(
        ensemble.ExtraTreesClassifier,
        {"n_estimators": 10, "max_depth": 8},
        create_scaler=preprocessing.MinMaxScaler,
    ),
    "sklearn_single_tree": with_classifier(
        DecisionTreeClassifier,
        {"max_depth": 6},
        create_scaler=preprocessing.RobustScaler,
        is_ordinal=True,
    ),
    "sklearn_boosting": with_classifier(
        ensemble.GradientBoostingClassifier,
        {"n_estimators": 20},
        create_scaler=preprocessing.MaxAbsScaler,
    ),
}

# Each with a part of the error that it must give.
REFUSED_RECIPES: dict[str, tuple[Recipe, str]] = {
    "linear_leaves": (partial(_lightgbm, linear_tree=True), "linear_tree=False"),
    "regression": (partial(_xgboost, objective="reg:squarederror"), "has a regression objective"),
    "three_classes": (partial(_lightgbm, objective="multiclass", num_class=3), "has 3 classes"),
    "target_statistics": (partial(export_catboost, one_hot_max_size=2), "one_hot_max_size=255"),
    "bagging": (
        with_classifier(ensemble.BaggingClassifier, {"n_estimators": 2}),
        "one random forest",
    ),
    "mixed_columns": (
        with_classifier(DecisionTreeClassifier, {}, create_scaler=PCA),
        "one column at a time",
    ),
}
