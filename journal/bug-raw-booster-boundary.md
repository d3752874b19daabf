# A `binary:logitraw` booster was divided at a margin of 0.5

**Found by.** An independent, model-run test of the model commands and the Python package, on release 0.3.

**Symptom.** Rows with a margin between 0 and 0.5 were negative, although their log-odds are positive. The test reported this as an untried lead.

**Cause.** The importer followed `XGBClassifier`, which compares that margin with 0.5. A `Booster` has no such rule, and its file may come from either.

**Fix.** A `Booster` with that objective needs `--threshold` or a metric.

**Tests.** `booster_with_raw_output_requires_a_threshold` in `crates/zkpot/tests/model_commands/stumps.rs`.

**Cost.** One more option for such a model.
