"""Usage: python sklearn_to_receipt.py TRAINING_CSV LABEL_COLUMN BENCHMARK BANK_TOML"""

import subprocess
import sys

import onnx
import pandas as pd
from skl2onnx import to_onnx
from sklearn import neural_network, pipeline, preprocessing

csv_path, label_column, benchmark, config = sys.argv[1:]
features = pd.read_csv(csv_path).astype("float32")
labels = features.pop(label_column).astype(int)
model = pipeline.make_pipeline(preprocessing.StandardScaler(), neural_network.MLPClassifier([16]))
onnx.save(to_onnx(model.fit(features, labels), features[:1]), "bank.onnx")
import_arguments = ["bank.onnx", "--benchmark", benchmark, "--output", "bank.model"]
subprocess.run(["zkpot", "model", "import", *import_arguments], check=True)
subprocess.run(["zkpot", "submit", "--config", config, "--model", "bank.model"], check=True)
