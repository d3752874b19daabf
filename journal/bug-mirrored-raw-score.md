# A threshold applied to twice an ONNX model's raw score

**Found by** an independent, model-run test of the model commands.

**Symptom.** With `--threshold 0.2`, a user's own export of an SGD model differed on 395 of 2,000 rows. A `LinearSVC` or a logistic regression with `raw_scores` differed too.

**Cause.** skl2onnx writes a raw score s as the outputs -s and s, and two logits were read as their difference. Only the Python package compensated, and only for SGD.

**Fix.** In a graph with operators of `ai.onnx.ml`, two exactly opposite logits stand for one score. The package's compensation is removed.

**Test.** `test_threshold_reads_the_raw_score_of_an_onnx_file_as_log_odds`.

**Cost.** None. A model file keeps its threshold until it is imported again.
