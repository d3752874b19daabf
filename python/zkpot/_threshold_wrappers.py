"""Replaces scikit-learn's threshold wrappers around a raw score, which skl2onnx exports wrongly.

Its graph compares the threshold with one of two probabilities, whichever method the wrapper calls.
"""

from typing import Any

import numpy as np
from scipy.special import expit
from sklearn.pipeline import Pipeline

from zkpot._exporters import list_parts

WRAPPER_NAMES = {"FixedThresholdClassifier", "TunedThresholdClassifierCV"}


def replace_threshold_wrapper(estimator: Any, has_own_threshold: bool) -> Any:
    """Returns an exportable equivalent of `estimator`, whose parts it may modify.

    Unless it `has_own_threshold`, the import replaces the threshold and needs the unchanged score.
    """
    if isinstance(estimator, Pipeline):
        name, step = estimator.steps[-1]
        estimator.steps[-1] = name, replace_threshold_wrapper(step, has_own_threshold)
    if type(estimator).__name__ not in WRAPPER_NAMES:
        return move_calibration(estimator)
    inner = unwrap_classifier(getattr(estimator, "estimator_", estimator.estimator))
    inner = move_calibration(inner)
    method = estimator.response_method
    if method == "predict_proba" or (method == "auto" and hasattr(inner, "predict_proba")):
        estimator.estimator_ = inner
        return estimator
    if not has_own_threshold:
        return inner
    if hasattr(estimator, "best_threshold_"):
        threshold, label = estimator.best_threshold_, estimator._curve_scorer._get_pos_label()
    else:
        threshold = 0.0 if estimator.threshold == "auto" else estimator.threshold
        label = estimator.pos_label
    classifier = inner
    while isinstance(classifier, Pipeline):
        classifier = classifier[-1]
    if hasattr(classifier, "coef_"):
        # The wrapper negates the score if its positive label is the first class.
        sign = 1 if label is None or label == classifier.classes_[1] else -1
        classifier.intercept_ = np.atleast_1d(classifier.intercept_) - sign * threshold
        return inner
    # Boosting's raw score is the log-odds of its probability.
    estimator.estimator_ = inner
    estimator.threshold = estimator.best_threshold_ = expit(threshold)
    return estimator


def move_calibration(estimator: Any) -> Any:
    """Returns a calibration of one pipeline as a pipeline whose last step is calibrated.

    skl2onnx gives a calibration only one input, whereas a pipeline may need one per column.
    """
    calibrations = getattr(estimator, "calibrated_classifiers_", [])
    if len(calibrations) > 1 and any(
        hasattr(part, "transformers_") for part in list_parts(estimator)
    ):
        raise ValueError("it averages several calibrated pipelines; fit it with ensemble=False")
    pipeline = unwrap_classifier(calibrations[0].estimator) if len(calibrations) == 1 else None
    if not isinstance(pipeline, Pipeline):
        return estimator
    name, classifier = pipeline.steps[-1]
    estimator.estimator = calibrations[0].estimator = classifier
    pipeline.steps[-1] = name, move_calibration(estimator)
    return pipeline


def unwrap_classifier(classifier: Any) -> Any:
    """Returns the fitted classifier within searches and `FrozenEstimator`."""
    if type(classifier).__name__ == "FrozenEstimator":
        return unwrap_classifier(classifier.estimator)
    if hasattr(classifier, "best_estimator_"):
        return unwrap_classifier(classifier.best_estimator_)
    return classifier
