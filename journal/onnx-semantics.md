# Importing exactly the model that ONNX describes

## Problem

Release 0.1 silently imported another model for five graphs (A9), and refused eleven ordinary exports (C1). Both had one cause. A
tensor was affine forms plus one of four tags (identity, sigmoid, log-sigmoid, step), with no data type. A tag cannot say `>` as
opposed to `>=`, that a division truncates, or `1 / (1 + exp(-z))`. Attributes that an operator did not know were skipped.

Ties are not a corner case: every row that activates no ReLU has the same score. In the `Relu(z) > 0` file, half of the rows tie.

## Options

1. **More tags and special cases.** It fixes these sixteen files and not the seventeenth. Not built.
2. **An inference library beside the importer**, to detect differences. It would refuse more and import nothing more. Not built.
3. **Each element is a monotone function of one affine form.** Chosen.

In option 3, an element is a constant, a chain of monotone functions of a form, or a choice between two constants.

- A comparison bisects the 2^64 floats in their order for the least score at which it flips. No function needs an inverse, and
  strictness needs no flag: `z > 0` has the least positive float as its boundary. The boundary stays apart from the bias, where
  adding it would round it away.
- Any operator on constants and choices is evaluated on both values. That gives `Where`, `Not`, `Equal`, `Cast`, integer `Div` and
  label look-ups their exact meaning in one function.
- A node is refused if its operator did not read one of its attributes. So a forgotten attribute fails safe.
- An unsupported node matters only if the deciding output depends on it. `SVC(probability=True)` imports by its label.
- The quantizer keeps the sign of an output bias within one step of 0, so that tied rows stay on their side.

Where runtimes disagree we refuse. For a `LinearClassifier` with one row of coefficients, onnxruntime ignores `post_transform`,
and 0.1 applied it. Its label is imported, and its scores are refused.

## Result

`crates/zkpot-train/tests/differential` generates graphs from the accepted operators. Half have small dyadic weights, so that rows
lie exactly on the boundary. The imported float model must equal onnxruntime on all 400 rows, with no tolerance.

| | Equal | Refused | Silently different |
| --- | --- | --- | --- |
| Release 0.1, seeds 0 to 1,999 | 111 | 1,789 | 100 |
| First version of option 3, seeds 2,000 to 21,999 | 15,312 | 4,687 | 1 |
| Final, seeds 0 to 1,999 | 1,529 | 471 | 0 |
| Final, seeds 2,000 to 11,999 | 7,553 | 2,447 | 0 |

The figure for 0.1 includes differences that it hid by rounding the features (`import-fidelity.md`). Many generated graphs have no
exact integer model, so refusals are expected.

**A wrong guess:** we compared two independent sigmoids by their logits, taking float32 saturation for negligible. Seed 7597 has
two rows where both round to 1, and `ArgMin` sees a tie. Such a comparison inside a graph is now refused. The property test on
malformed graphs also found a panic in the first version: `Max` with an empty operand closed a layer of no units.

The eleven exports differ from onnxruntime on 0 to 2 of 300 rows. On the card data, the float scores of all 15 scikit-learn
pipelines that imported equal onnxruntime's.

Still refused although monotone: isotonic calibration, which is exported as a table look-up, and `Erf`. Not reproduced: rounding
and overflow inside layers, which matter most in float16.
