# A new user's review of release 0.2

A model that wrote none of zkpot followed the manual as an operator and as a bank's data scientist, and read source code only after a
failure. This is the project's own check, no outside audit.

## Method

- **Consortium.** 4 validators on loopback with TLS, 9 banks, a curator and 15-second rounds, from the files of `deploy/`. The units'
  commands were run by hand. Prometheus ran with the shipped configuration and rules.
- **Table.** Generated: 30,000 training rows, a benchmark of 5,000 and holdouts of 3,000, as CSV and Parquet. It has three text columns
  (with a comma, an accent and the country `NA`), gaps in four columns, and log-normal and Pareto amounts.
- **Libraries.** The wheel in a clean environment, with pandas 3.1, scikit-learn 1.9, skl2onnx 1.21, LightGBM 4.7, XGBoost 3.2 and CatBoost 1.2.
- **Reference.** Each library's own `predict` on the DataFrame. The import's report is no reference: it compares the integer model with
  the *exported* model, so it cannot see what the export loses.

Not run: systemd and its sandbox, the container, Grafana, a browser, PyTorch, tokens, proxies, upgrades and configuration changes.

## What worked

| Step | Result |
| --- | --- |
| LightGBM, XGBoost, CatBoost and a pipeline from the command line, on a holdout | The ledger's four counts equal the library's. |
| The same from Python, with a logistic pipeline | Equal for LightGBM and XGBoost. CatBoost's differ by 1 row, and the pipeline's by 2. |
| Agent with an encrypted key and model, and a replaced model | It submitted in every round that admitted it. All copies are encrypted. |
| 4 KiB of a running validator's log overwritten, and its benchmark deleted | The benchmark was fetched again by the next round. The log was repaired at its first read, and `ZkpotDamageFound` fired. |
| A stopped validator's log truncated and its index overwritten | It recovered within a second of its start. |
| Restoring from a full and from a partial export | The same genesis. Balances are the opening amounts plus the new payouts. The audit passes, the explorer's API answers, the agent continues, and the curator still refuses known rows. |
| The dashboard's 29 queries | Each returned data. |

## Fixed

| Fault | Evidence | Change |
| --- | --- | --- |
| A pipeline of a `ColumnTransformer` with sparse output and XGBoost, which the defaults give, was imported as another model. XGBoost reads an absent entry as missing, and the export as 0. | 1,626 of 5,000 predictions differed; the report said 2. | An `Imputer` node turns 0 into NaN before the trees. On a smaller training set, 730 differences became 1. |
| The converters export the categorical features of histogram boosting, and pandas categories of LightGBM within a pipeline or a threshold tuner, as numbers. | With integer categories, 154 to 379 predictions differed; the report said 0. | Refused, with a remedy. |
| `SimpleImputer` on text, the usual first step of a pipeline, failed with skl2onnx's message. | | Converted with the empty text as its missing value. It is refused if `None` became a category, because scikit-learn does not impute that. |
| A DataFrame in place of a benchmark, or an estimator in place of a model, raised `AttributeError`. | | `InputError`. |
| With curators, the second proof after a late one could name a round whose benchmark no record gave yet. | `round 9 is not available: not_final`, after a proof of 33 s. | It then proves for the next round. |
| An audit of the old chain's export under the restored genesis said `the record is not authentic`. | | It names both chains. |
| `Chose the threshold with the best f1 on these rows: 0.59729` read as if that were the threshold. | | Reworded. |

## Open

[The package's journal](python-package.md#comparing-with-the-estimator) has the later fix of the first two. The reports now give the verification cost.

- **Nothing compares an import with the estimator's own `predict`.** That is the root of the first two faults, which `model import`
  still has for a user's own ONNX export. Preprocessing outside the estimator is invisible too: after `fillna(-999)`, 31 predictions differed
  where LightGBM flags 133. `from_estimator` could run the estimator on its `validation` rows.
- **Scalers before XGBoost.** Its thresholds are training values, so the export's float32 scaler moves rows across them: up to 12 predictions
  differed where the pipeline flags 184, and the report said 0.
- **Defaults that are refused**, with a remedy: CatBoost on a column with more than two categories, and histogram boosting on pandas categories. A pipeline that
  passes column names to XGBoost fails with the converter's message.
- `model import` shows neither the verification cost nor the proving time. A default random forest imports as `9-2048x256d64`, and only
  `submit` says that its cost of 306 exceeds the default limit of 256. An earlier build admitted it, and took 33 s on 3 busy threads for 5,000 rows.
- At a start, a validator can log `key ... is not a peer's` for a peer that connects within its first milliseconds. It recovers from a damaged index
  after printing redb's panic, which is not a JSON line.
- `ZkpotLedgerShrank` tells operators to restore the ledger for an hour after they have done so.
