"""Compares an imported model with the estimator's own predictions, and not with its export."""

from __future__ import annotations

import copy
import math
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
    outputs, predictions, accepted_counts = {}, {}, {}
    missing_value = feature_format.missing_value
    for name, rows in row_sets.items():
        try:
            with warnings.catch_warnings():
                warnings.simplefilter("ignore")
                estimator_rows = EstimatorRows(estimator, rows, feature_format, model)
                row_indexes, outputs[name] = estimator_rows.predict(
                    lambda features: compute_outputs(estimator, features, rule, missing_value)
                )
        except Exception as error:
            raise FidelityError(
                f"the model cannot be compared with its estimator, which fails on all {name} rows: "
                f"{error}"
            ) from error
        accepted_counts[name] = len(row_indexes)
        # Neither model sees a category whose text is not known, so such a row cannot differ.
        is_compared = ~estimator_rows.lacks_category[row_indexes]
        row_indexes, outputs[name] = row_indexes[is_compared], outputs[name][is_compared]
        predictions[name] = np.frombuffer(model.evaluate(rows, None)[1], np.bool_)[row_indexes]

    if all(2 * accepted_counts[name] < rows.row_count for name, rows in row_sets.items()):
        raise FidelityError(
            f"the estimator accepts only {accepted_counts['benchmark']} of the "
            f"{row_sets['benchmark'].row_count} benchmark rows, which is too few for a comparison; "
            "let it handle missing values and unknown categories, or pass rows that it accepts as "
            "validation"
        )

    all_outputs = np.concatenate(list(outputs.values()))
    if all_outputs.dtype != np.bool_:
        all_predictions = np.concatenate(list(predictions.values()))
        all_outputs = classify_scores(estimator, all_outputs, all_predictions, rule)
    offsets = np.cumsum([len(output) for output in outputs.values()])
    expected_labels = dict(zip(outputs, np.split(all_outputs, offsets[:-1]), strict=True))

    report = {}
    for name, rows in row_sets.items():
        # As in the importer, a measurement on the validation rows overrules an estimate.
        is_decisive = not (rows.is_estimated and len(row_sets) > 1)
        expected = expected_labels[name]
        counts = import_report.get(name, import_report)
        rounded_count = counts.get("estimated_changed_row_count", counts["changed_row_count"])
        changed_count, flagged_count = _native.compare_predictions(
            predictions[name].tobytes(), expected.tobytes(), name, rounded_count, is_decisive
        )
        report[name] = {
            "row_count": len(expected),
            "changed_row_count": changed_count,
            "flagged_row_count": flagged_count,
        }
    return report


def classify_scores(estimator: Any, scores: Any, predictions: Any, rule: DecisionRule) -> Any:
    """Returns whether each row of `scores` is positive. Scores beyond 0 and 1 are log-odds."""
    is_probability = np.all((scores >= 0) & (scores <= 1))
    # XGBoost's classifier complements even a raw score.
    has_two_logits = scores.shape[1] == 2 and not np.allclose(scores.sum(1), 1, atol=1e-4)
    scores = scores[:, 1] - scores[:, 0] if has_two_logits and not is_probability else scores[:, -1]
    if is_first_class_positive(estimator, rule):
        scores = 1 - scores if is_probability else -scores
    if rule.metric is not None or (
        is_instance(estimator, "torch.nn", "Module") and not is_probability
    ):
        return scores >= fit_min_score(scores, predictions)
    threshold = rule.threshold or float(np.nextafter(0.5, 1))
    return scores >= (threshold if is_probability else math.log(threshold / (1 - threshold)))


def is_first_class_positive(estimator: Any, rule: DecisionRule) -> bool:
    """Returns whether `rule` selects the estimator's first class."""
    classes = get_classes(estimator) or ["0", "1"]
    return _native.find_positive_class(classes, rule.positive_label) == 0


def fit_min_score(scores: Any, predictions: Any) -> float:
    """Returns the threshold on `scores` that reproduces the most `predictions`.

    A metric's threshold is in the integer model's units. A PyTorch network's raw output has no
    known scale, but its export is a trace of the same code, and so cannot lose an offset.
    """
    values, value_indexes = np.unique(scores, return_inverse=True)
    # Raising the threshold above a value loses its positive rows and gains its negative rows.
    gains = np.bincount(value_indexes, weights=np.where(predictions, -1, 1))
    return float(np.append(values, np.inf)[np.argmax(np.append(0, np.cumsum(gains)))])


def compute_outputs(
    estimator: Any, features: Any, rule: DecisionRule, missing_value: float | None
) -> Any:
    """Returns whether each row is positive if `predict` decides that, and otherwise its scores."""
    classes = get_classes(estimator)
    if classes and rule.threshold is None and rule.metric is None:
        labels, indexes = np.unique(np.ravel(estimator.predict(features)), return_inverse=True)
        class_indexes = [_native.find_positive_class(classes, str(label)) for label in labels[:3]]
        # `predict` returns raw scores after `catboost.train`, or with a custom LightGBM objective.
        if None not in class_indexes and len(indexes) == len(features):
            return (np.array(class_indexes) == 0)[indexes] == is_first_class_positive(
                estimator, rule
            )
        if labels.dtype.kind != "f" and None in class_indexes:
            raise ValueError(f"predict returns other labels than the classes {classes}")
    scores = np.asarray(
        compute_scores(estimator, features, bool(classes), missing_value), np.float64
    )
    return scores.reshape(len(features), -1)


def compute_scores(
    estimator: Any, features: Any, is_classifier: bool, missing_value: float | None
) -> Any:
    """Returns one score per class, or only that of the second class."""
    if is_instance(estimator, "torch.nn", "Module"):
        return run_torch(estimator, features)
    if is_instance(estimator, "xgboost", "Booster"):
        import xgboost

        return estimator.predict(
            xgboost.DMatrix(features, missing=missing_value, enable_categorical=True)
        )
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
