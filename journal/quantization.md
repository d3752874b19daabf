# Quantization, training and import

## Problem

The proof fixes int8 weights, 14-bit features, and shifts that depend on the architecture alone. A bank is paid for the integer
model's score, so rounding must change few predictions, for models that we train and for models that arrive as ONNX. The initial design
study had measured up to two hidden layers, all behind a standard scaler.

## Three hidden layers

The initial design gave 24 activation bits to every deep model. Each shift is sized for the worst-case sum, and typical sums are far
smaller, so the loss compounds. An estimate for a 64,32,16 network left about 2 significant bits after the third layer at 24
bits, and about 10 at 32. Three-layer models therefore keep 32 bits, unlike in that design. The 24-bit case was only
estimated. At 32 bits, three layers lose no more than one does (measured with `experiments/quantization/measure_loss.py`: at most 1.3% of rows at any depth).

## Rounding

Every option scales each unit so that its largest weight is 127.

1. Round weights and biases to nearest, as the initial design did.
2. Also set each bias so that the unit is exact on one row, the schema's centre.
3. Set each bias to cancel the mean error over 4,096 sample rows.
4. As 3, and move each weight's rounding error to correlated inputs (Babai's nearest plane, as in GPTQ).

The first version was option 3, on the guess that sample rows would help. On models from our own trainer they did not. Mean
percent of predictions changed, over six models per cell (`experiments/quantization/measure_loss.py`):

| Data, hidden layers | Option 1 | Option 3 | Option 4 |
| --- | --- | --- | --- |
| Card data, 16 | 0.014 | 0.012 | 0.016 |
| Card data, 64,32,16 | 0.009 | 0.009 | 0.007 |
| Correlated, none | 0.104 | 0.106 | 0.068 |
| Correlated, 64,32 | 0.050 | 0.045 | 0.034 |
| Heavy tails, 16 | 0.758 | 0.743 | 0.539 |
| Heavy tails, 64,32,16 | 0.688 | 0.894 | 0.623 |

So we switched to option 1, and that was wrong too: an import test failed, with 3 of 200 predictions changed for a network behind
a min-max scaler. Our trainer centres its inputs. Other scalers do not, so an activation can be large in every row, and its
weight's rounding error becomes a constant offset. One row is enough to cancel that. Rows changed, of 50,000, for 24
scikit-learn networks on the card data (four scalers, three depths, two class weights; `export_scaled_models.py` and the
`calibrated-quantizer` program in `experiments/quantization`):

| | Option 1 | **Option 2** | Option 3 | Option 4 |
| --- | --- | --- | --- | --- |
| Sum over the 24 models | 150 | **125** | 131 | 117 |
| Worst model | 47 | **26** | 26 | 21 |
| The min-max test network, of 200 rows | 3 | **0** | 0 | 0 |

We chose option 2. Option 4 changes up to a third fewer predictions on correlated data and about as many on the card data, but
it needs a Cholesky factorization and makes the weights depend on sample rows. With option 2 they depend on the float model alone.

A class-weighted logistic regression has many rows near its boundary and remains the hard case: 18 rows change under options 1
to 3, and 16 under option 4. Heavy-tailed columns lose about 1% with hidden layers under every option.

## Small networks that collapse

The demo trains each bank for only 100 steps, which needs a learning rate of up to 0.06. Some networks then ended as the constant
classifier, with no useful active unit. A warm-up cured the 64,32,16 network but not the 4-unit one, and an output layer of zeros
did not either. Hidden units now start in pairs of opposite weights. Models no better than the constant classifier, of 600, by the
scale of the initial output weights:

| Features, hidden layers | Glorot | **0.1 × Glorot** | Zero |
| --- | --- | --- | --- |
| 1, 4 | 20 | **0** | 0 |
| 5, 4 | 17 | **0** | 0 |
| 30, 8,8,8 | 1 | **0** | 1 |

## ONNX import

This is the first design. `onnx-semantics.md` says what was wrong with its tags, and what replaced them.

Matching each exporter's node sequence does not scale: one scikit-learn logistic regression is 4 nodes in float32 and 16 in
float64. The importer instead evaluates the graph on one symbolic row. A tensor is a matrix of affine forms over the latest ReLU
layer, with a tag for sigmoid or comparison, so reshapes, slices and scalers compose without knowing about each other. We did not
try an inference library, because it would still leave the folding to us. The few ONNX messages that we read are declared
with `prost`.

One trap: the label of a scikit-learn linear model is the argmax of `[-s, s]`, whose difference is `2s`, while its probability is
`sigmoid(s)`. Both give the same predictions at 0.5, but `--threshold` must use the probability output.

## CSV speed

Reading dominates every command at 1,000,000 rows (530 MB). One thread splits records while the pool parses the previous batch.
Parsing plain numbers directly from bytes cut `benchmark create` from 6.5, 7.0 and 6.7 CPU seconds to 5.4, 5.8 and 5.5, in
alternating runs on a busy host. The profile was flat (record splitting 12%, sorting for the quantiles 16%), and the command
is not on the critical path, so we stopped there.
