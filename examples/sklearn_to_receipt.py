"""Usage: python sklearn_to_receipt.py TRAINING_CSV LABEL_COLUMN BENCHMARK BANK_TOML"""

import sys
from subprocess import check_call

import onnx
import pandas as pd
from skl2onnx import to_onnx
from sklearn import neural_network, pipeline, preprocessing

csv_path, label_column, benchmark, config = sys.argv[1:]
features = pd.read_csv(csv_path).astype("float32")
labels = features.pop(label_column).astype(int)
steps = preprocessing.StandardScaler(), neural_network.MLPClassifier([16])
model = pipeline.make_pipeline(*steps).fit(features, labels)
onnx.save(to_onnx(model, features[:1]), "bank.onnx")
options = ["--benchmark", benchmark, "--output", "bank.model"]
check_call(["zkpot", "model", "import", "bank.onnx", *options])
check_call(["zkpot", "submit", "--config", config, "--model", "bank.model"])
