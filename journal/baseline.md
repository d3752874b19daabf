# Baseline

The tag `baseline` is commit `6e4e0be`: every feature works end to end, and nothing on the receipt path has been tuned.

Machine: 32 virtual cores of an AMD EPYC (Zen 3, no AVX-512) that ran nothing else; 31 validators and the load generator on one disk.
The workloads are in `experiments/receipt-path/`. No run had a violation.

| Workload | Run | Receipt p50 / p99 / max (ms) | Worst finality (ms) | On-time missing | Peak memory (MiB) |
| --- | --- | --- | --- | --- | --- |
| `short-churn` | 1 | 56 / 193 / 563 | 55 | 0 of 1,379 | 47 |
| | 2 | 56 / 192 / 480 | 48 | 0 of 1,379 | 46 |
| | 3 | 57 / 184 / 358 | 48 | 0 of 1,379 | 46 |
| `short-last-seconds` | 1 | 2,063 / 3,742 / 3,933 | 1,058 | 484 of 600 | 51 |
| | 2 | 2,201 / 3,843 / 3,863 | 1,167 | 484 of 600 | 51 |
| | 3 | 1,859 / 3,650 / 3,664 | 979 | 478 of 600 | 50 |

On a Zen 5 machine with AVX-512, the same commit passed the demo at 600 banks (54 s), the tests, and the round on the card data with 31
validators. One run of the full `churn` there, at a load average of about 8, had no violation and none of 1,744 on-time submissions
missing, with a receipt p50 / p99 / max of 30 / 75 / 167 ms and finality within 56 ms.

[Receipt latency](receipt-latency.md) has what changed since.
