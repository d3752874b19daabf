"""Compares an imported model with the estimator's own predictions, and not with its export."""

from __future__ import annotations

import copy
import warnings
from typing import Any, NamedTuple

import numpy as np

from zkpot import _native
from zkpot._estimator_rows import EstimatorRows, FeatureFormat
from zkpot._exporters import get_classes, is_instance
from zkpot.errors import FidelityError


class DecisionRule(NamedTuple):
    """The options of an import that determine which rows are positive."""

    positive_label: str | None
    threshold: float | None
    metric: str | None


def compare_with_estimator(
    estimator: Any,
    model: _native.Model,
    row_sets: dict[str, _native.Benchmark],
    feature_format: FeatureFormat,
    rule: DecisionRule,
    import_report: dict[str, Any],
) -> dict[str, dict[str, int]]:
    """Returns the counts for each of `row_sets`, or raises `FidelityError`."""
    estimator = getattr(estimator, "best_estimator_", estimator)
    outputs, predictions = {}, {}
    for name, rows in row_sets.items():
        try:
            with warnings.catch_warnings():
                warnings.simplefilter("ignore")
                estimator_rows = EstimatorRows(estimator, rows, feature_format)
                row_indexes, outputs[name] = estimator_rows.predict(
                    lambda features: compute_outputs(estimator, features, rule)
                )
        except Exception as error:
            raise FidelityError(
                f"the model cannot be compared with its estimator, which fails on all {name} rows: "
                f"{error}"
            ) from error
        # Neither model sees a category whose text is not known, so such a row cannot differ.
        is_compared = ~estimator_rows.lacks_category[row_indexes]
        row_indexes, outputs[name] = row_indexes[is_compared], outputs[name][is_compared]
        predictions[name] = np.frombuffer(model.evaluate(rows, None)[1], np.bool_)[row_indexes]

    scores = np.concatenate(list(outputs.values()))
    if scores.dtype == np.bool_:
        min_score = 1.0
    elif rule.metric is None and scores.min() >= 0 and scores.max() <= 1:
        min_score = rule.threshold or float(np.nextafter(0.5, 1))
    else:
        min_score = fit_min_score(scores, np.concatenate(list(predictions.values())))

    report = {}
    for name, rows in row_sets.items():
        # As in the importer, a measurement on the validation rows overrules an estimate.
        is_decisive = not (rows.is_estimated and len(row_sets) > 1)
        expected = outputs[name].astype(np.float64) >= min_score
        rounded_count = import_report.get(name, import_report)["changed_row_count"]
        changed_count, flagged_count = _native.compare_predictions(
            predictions[name].tobytes(), expected.tobytes(), name, rounded_count, is_decisive
        )
        report[name] = {
            "row_count": len(expected),
            "changed_row_count": changed_count,
            "flagged_row_count": flagged_count,
        }
    return report


def fit_min_score(scores: Any, predictions: Any) -> float:
    """Returns the threshold on `scores` that reproduces the most `predictions`.

    A metric's threshold is in the integer model's units, and a raw score has no known scale.
    """
    values, value_indexes = np.unique(scores, return_inverse=True)
    # Raising the threshold above a value loses its positive rows and gains its negative rows.
    gains = np.bincount(value_indexes, weights=np.where(predictions, -1, 1))
    return float(np.append(values, np.inf)[np.argmax(np.append(0, np.cumsum(gains)))])


def compute_outputs(estimator: Any, features: Any, rule: DecisionRule) -> Any:
    """Returns whether each row is positive if `predict` decides that, and otherwise its score."""
    classes = get_classes(estimator)
    first, second = classes or ["0", "1"]
    is_first_positive = _native.find_positive_class([first, second], rule.positive_label) == 0
    if classes and rule.threshold is None and rule.metric is None:
        labels, indexes = np.unique(np.ravel(estimator.predict(features)), return_inverse=True)
        positive, negative = (first, second) if is_first_positive else (second, first)
        is_positive = [
            _native.find_positive_class([str(label), negative], positive) == 0 for label in labels
        ]
        return np.array(is_positive)[indexes]

    scores = np.asarray(compute_scores(estimator, features, bool(classes)), np.float64)
    scores = scores.reshape(len(features), -1)
    is_probability = scores.min() >= 0 and scores.max() <= 1
    if scores.shape[1] == 2:
        positive_scores, negative_scores = scores.T if is_first_positive else scores.T[::-1]
        return positive_scores if is_probability else positive_scores - negative_scores
    return 1 - scores[:, 0] if is_first_positive else scores[:, 0]


def compute_scores(estimator: Any, features: Any, is_classifier: bool) -> Any:
    """Returns one score per class, or only that of the second class."""
    if is_instance(estimator, "torch.nn", "Module"):
        return run_torch(estimator, features)
    if is_instance(estimator, "xgboost", "Booster"):
        import xgboost

        return estimator.predict(xgboost.DMatrix(features, enable_categorical=True))
    if is_classifier:
        if hasattr(estimator, "predict_proba"):
            return estimator.predict_proba(features)
        if hasattr(estimator, "decision_function"):
            return estimator.decision_function(features)
    return estimator.predict(features)


def run_torch(network: Any, features: Any) -> Any:
    """Runs a copy of `network` in evaluation mode. Of several outputs, it prefers a score."""
    import torch

    network = copy.deepcopy(network).cpu().eval()
    dtype = next((parameter.dtype for parameter in network.parameters()), torch.float32)
    with torch.no_grad():
        output = network(torch.tensor(np.asarray(features, np.float64), dtype=dtype))
    if isinstance(output, dict):
        output = list(output.values())
    if isinstance(output, list | tuple):
        output = max(output, key=torch.is_floating_point)
    return output.double().numpy()
