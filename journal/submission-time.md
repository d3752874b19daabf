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

## The bound for proof version 3

A model-run review found that the bound above was too low for version 3 on wide, deep shapes. On `256-16x64d64` with 20,000 rows and AVX2 it was 24.8 s, one tree took 21 to 23 s, and 16 trees
30 to 33 s, so they were sent after 24.8 and 49.7 s. For ordinary large forests it was far too high: it made a model of 516 trees wait for 20 minutes on two threads, without a message.

Version 3's time also depends on the features in use and on the rows' paths. `bound_forest_proving_time` therefore counts the operations of the costliest forest of the public shape, prices them for the
backend in use, and doubles the sum. The backend is no secret of the model. Three properties of [the prover](forest-prover.md) keep that worst case small:

- A branch lists its rows once. In the prototype it did so for each predicate, so the bound needed the slots instead of the depth.
- A branch lists at most half of the rows, so a tree lists a row at most `min(D - 1, L / 2)` times.
- All branches of a level can share all slots, which makes `L S / 2` terms in a tree. A term costs only additions, about 3 µs, and the multiplications are per branch and per slot.

| Shape `F-TxLdD`; rows | Version 2's bound, CPU s | AVX-512 | AVX2 |
| --- | --- | --- | --- |
| `30-128x32d16`; 50,000 | 28 | 6 | 15 |
| `30-512x32d32`; 50,000 | 308 | 20 | 39 |
| `433-1024x256d64`; 50,000 | 2,452 | 463 | 784 |
| `30-512x64d16`; 500,000 | 977 | 150 | 261 |
| `433-1024x64d16`; 500,000 | 2,326 | 522 | 1,090 |
| `256-16x64d64`; 20,000 | 25 | 22 | 75 |

The delay is the bound divided by up to eight threads. It is about three to six times an ordinary forest's time, and ten times for ordinary trees of 256 leaves, so the largest classes still wait for minutes on two cores.
The client now prints the delay. [A later change](production-models.md#the-estimate) measures the machine's speed, and replaced these prices and the margin.

`cargo run --release -p zkpot-proof --example check_prover_bounds` proves the costliest forests of 16 extreme shapes, and fails if one exceeds the bound or `estimate_prover_memory`. They have chains that keep
every row to the full depth, or one split of 249 slots that a whole level shares. On the busy Zen 5:

| Backend | Cases run | Share of the time bound | Share of the memory estimate |
| --- | --- | --- | --- |
| AVX-512 | 17 | 12 to 53%, and 80% for one | 50 to 97% |
| AVX2 | 17 | 13 to 64%, and 79% for one | the same |
| Portable | 10 | 11 to 70% | the same |

The case near 80% has 512 columns and 100 rows. The costs per column and per term were raised after these runs, which by calculation brings it below 50%.
The check also found a real fault: a task kept up to 1 MiB of buckets for each of 256 branches, 238% of the estimate. A task is now limited by its terms, and that case is at 86%.

Not measured: other processors, more than four threads, and forests whose leaf ranks exceed their cache of 1 GiB, such as 4,096 trees of 64 leaves on 500,000 rows. The bound's term for those is a count of operations.
Four threads prove the smallest forests only 2.5 times faster than one, which uses up part of the margin.
