"""Usage: python model_to_receipt.py TRAINING_CSV LABEL_COLUMN BANK_TOML"""

import sys

import pandas as pd
from lightgbm import LGBMClassifier
from zkpot import Bank, Model

csv_path, label_column, config = sys.argv[1:]
features = pd.read_csv(csv_path)
labels = features.pop(label_column)
classifier = LGBMClassifier(n_estimators=50, n_jobs=1, verbose=-1).fit(features, labels)

bank = Bank(config)
model = Model.from_estimator(classifier, bank.fetch_benchmark())
receipt = bank.submit(model)
print(receipt)
print(bank.fetch_leaderboard(receipt.round, wait=True).iloc[:10, :7].to_string(index=False))
