# Choosing the threshold

## Problem

A probability of 0.5 suits accuracy only. Under balanced accuracy or a cost, a bank lost rank unless it tuned `--threshold` by hand.

## Design

One sweep over the validation rows, sorted by logit, finds the best cut. It orders scores with the ledger's own
`Metric::compute_value`, passed as a closure, so the comparison exists once and the training crate does not depend on the ledger.

We sweep the **integer** model's logits and move its output bias. The alternative, to tune the float model and then quantize, was
not built: a cut can lie next to the score that all rows with no active unit share, and rounding would move all of them. The two
constant classifiers are not candidates, because they earn nothing.

## Result

Card data: 70,000 training rows, 50,000 validation rows, scored on the benchmark's 50,000 other rows. Mean of three seeds.

| Metric | Logistic, 0.5 | Chosen | 16 units, 0.5 | Chosen |
| --- | --- | --- | --- | --- |
| Accuracy | 99.903% | 99.918% | 99.926% | 99.929% |
| Balanced accuracy | 82.3% | 93.8% | 86.4% | 94.0% |
| F1 | 0.697 | 0.756 | 0.772 | 0.774 |
| MCC | 0.699 | 0.756 | 0.773 | 0.780 |
| Cost, at 5 per false alarm and 200 per miss | 6,157 | 3,508 | 4,735 | 3,643 |

The benchmark has 86 frauds, so the network's gains in accuracy, F1 and MCC are within noise.
