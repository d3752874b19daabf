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

## Recall at a maximum false-positive rate

The metric is 0 above its rate. We considered scaling the recall by the excess instead, which is the recall of the classifier that drops alarms at random until it is within the rate.
That has no cliff, but a model above the maximum could then win, which is not what an operator who states a maximum asks for.

With the cliff, the sweep's best cut sits just below the rate on the validation rows, and other rows often push it over. Three rules, simulated with normal scores 3.5 standard
deviations apart and equally many validation and benchmark rows, over 300 to 1,000 draws. Each cell has the share of rounds that score 0, and the mean score:

| Negative and positive rows | Rate | Best on the validation rows | Best within 80% of the rate | Best expected score |
| --- | --- | --- | --- | --- |
| 50,000 and 86 | 0.001 | 34%, 0.426 | 9%, 0.568 | 2%, 0.593 |
| 50,000 and 86 | 0.01 | 12%, 0.760 | 0%, 0.851 | 0.2%, 0.856 |
| 500,000 and 860 | 0.001 | 45%, 0.361 | 0%, 0.634 | 0.8%, 0.636 |
| 5,000 and 50 | 0.001 | 42%, 0.367 | 31%, 0.426 | 8%, 0.505 |

A fixed margin is too small for few rows, so the sweep maximizes the recall times the probability of staying within the rate. The count of false positives on new rows is
beta-binomial; its normal approximation takes constant time per cut, and only orders thresholds, so no float reaches the ledger.
