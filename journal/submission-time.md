# Hiding a forest's size in the time of its submission

A proof hides the number and sizes of a forest's trees within their power-of-two classes. The prover skips the padding, so its time does not, and validators
see when a round opens and when a submission arrives. Within one class, that time was 1.5 to 5.9 s.

## Options

| Option | Verdict |
| --- | --- |
| A prover that works on the padding too | Up to four times the CPU time, and its time also depends on which rows the trees separate. |
| A random delay | A bank submits one model in many rounds, so the mean or the minimum shows the time. |
| A fixed time in the round, such as its middle | It hides everything, but gives away half of the time for retries, and makes `submit` wait for minutes. |
| Prove in the round before | Chosen for the agent. Nothing depends on the model or the machine, and the receipt comes sooner. |
| Hold the submission back for a bound on the class's time | Chosen where the proof is made within the round: the agent's first round, a replaced model, `submit --model` and Python. |

Networks need neither, because their work follows from the public architecture.

## The bound

Synthetic forests on 50,000 rows of 30 features and 2 threads of a busy Zen 5, one run each:

| Real trees, leaves, depth | Class T, L, D | Measured, s | Bound, s |
| --- | --- | --- | --- |
| 2, 2, 1 | 16, 16, 8 | 0.6 | 2.3 |
| 16, 16, 8 | 16, 16, 8 | 0.7 | 2.3 |
| 65, 17, 5 | 128, 32, 8 | 0.8 | 6.3 |
| 128, 32, 8 | 128, 32, 8 | 1.6 | 6.3 |
| 65, 17, 9 | 128, 32, 16 | 1.2 | 14.2 |
| 128, 32, 16 | 128, 32, 16 | 3.0 | 14.2 |
| 16, 256, 32 | 16, 256, 32 | 2.0 | 7.9 |
| 16, 128, 64 | 16, 128, 64 | 4.0 | 19.0 |
| 1,024, 16, 8 | 1,024, 16, 8 | 7.9 | 36.9 |

The bound is 3 to 5 times the full class's time here, because a Zen 3 without AVX-512 proves forests 4 to 6 times slower than an idle Zen 5. That is its
price: on a fast machine a one-shot submission of a forest takes that much longer.

It does not hide everything. On a machine that is slower than the bound, the delay doubles until the proof is done, and the number of doublings can show
up to two bits. Near the deadline the delay is cut short, because a lost round is worse. Neither affects an agent after its first round with a model.
