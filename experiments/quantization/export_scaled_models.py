"""Exports scikit-learn models with different scalers, as inputs for `calibrated-quantizer`.

pip install numpy pandas scikit-learn skl2onnx
python export_scaled_models.py TRAINING_CSV LABEL_COLUMN OUTPUT_DIRECTORY
"""

import itertools
import sys
from pathlib import Path

import numpy as np
import pandas as pd
from joblib import Parallel, delayed
from skl2onnx import to_onnx
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import (
    MaxAbsScaler,
    MinMaxScaler,
    RobustScaler,
    StandardScaler,
)

SCALERS = [StandardScaler, RobustScaler, MinMaxScaler, MaxAbsScaler]
ARCHITECTURES = [(16,), (32, 16), (64, 32, 16)]


def export_model(scaler: type, hidden_widths: tuple[int, ...], positive_weight: int) -> None:
    frame = pd.read_csv(sys.argv[1])
    labels = frame.pop(sys.argv[2]).to_numpy()
    features = frame.to_numpy(np.float32)
    pipeline = make_pipeline(scaler(), MLPClassifier(hidden_widths, max_iter=20, random_state=0))
    row_weights = np.where(labels == 1, positive_weight, 1)
    pipeline.fit(features, labels, mlpclassifier__sample_weight=row_weights)
    name = f"{scaler.__name__}_{'_'.join(map(str, hidden_widths))}_weight_{positive_weight}.onnx"
    Path(sys.argv[3], name).write_bytes(to_onnx(pipeline, features[:1]).SerializeToString())


if __name__ == "__main__":
    cases = itertools.product(SCALERS, ARCHITECTURES, [1, 300])
    Parallel(n_jobs=8)(delayed(export_model)(*case) for case in cases)
