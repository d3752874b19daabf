# Running CI in lanes

## Problem

CI took 39 minutes on 32 cores, in ten serial stages, and recorded no step's time. Most steps wait for rounds, so most cores were idle.
One failure by chance rejects a whole submission, so reliability ranks above the last minutes.

## Measurements

Each step ran once, on the given number of cores of a machine whose other cores were busy, and often beside other steps. The times are therefore upper estimates.
A full run prints the current figures. On 32 otherwise mostly idle cores, with the dependencies already compiled, one took 22 minutes, and `portable-prover` ended last.

| Step | Cores | Time, s | CPU, s |
| --- | --- | --- | --- |
| Compiling the tests, without dependencies | 6 | 699 | 3,087 |
| Compiling release 0.4.2 | shared | 269 | 1,606 |
| All 1,898 tests, by nextest with 12 threads | 6 | 517 | 1,833 |
| `client-commands` | 6 | 260 | 642 |
| `workloads` | 6 | 131 | 521 |
| `card-data` | 2 | 249 | 471 |
| `python-package` | 4 | 176 | 449 |
| `model-check` | 6 | 245 | 421 |
| `proof-full-size` | 6 | 222 | 395 |
| `aged-ledger` | 6 | 358 | 189 |
| `constant-time` | 6 | 152 | 185 |
| `connection-load` | 6 | 66 | 132 |
| `tree-differential` | 3 | 121 | 114 |
| `known-bugs` | 2 | 160 | 112 |
| `library-releases` | 3 | 45 | 76 |
| `onnx-differential` | 3 | 38 | 63 |
| `explorer` | 2 | 144 | 57 |
| `upgrade` | 2 | 58 | 48 |
| Each of `haproxy`, `keys`, `minimal-client`, `monitoring` and `proxy` | 2 to 6 | 20 to 34 | 8 to 24 |

The tests' times add up to about 6,000 s, of which `zkpot-node` has 2,489 and `client_commands` 2,100. From those times, `cargo test` with 12 threads should take about 720 s.
That is the longest step after the build, so all other steps fit beside it.

## Options

| Option | Result |
| --- | --- |
| Lanes on disjoint cores | Chosen. The same steps always run together, and a small machine runs the lanes one after another. |
| nextest instead of `cargo test` | It would save up to 200 s, but CI must run the README's command, which also tests that the tests can share a process. Running both costs 1,800 CPU-seconds. |
| CPU-bound checks at idle priority on all cores | Not tried. They would still share caches and memory bandwidth with the tests that have deadlines. |
| `workloads` in a lane | On 6 cores, `all-faults` alone missed 8 on-time submissions in the round that releases its holdout, and 17 beside the other workloads. Release 0.4.2 missed none there, but its median receipt took 1.4 s. The run used 340 CPU-seconds against 276, probably for the tables and keys that each validator prepares for proof version 3. It keeps all cores. |
| `card-data` beside other checks | On 2 shared cores its test with 31 validators ran at the same time as another, whose banks missed their cut-off. Its tests now run one at a time on 8 cores. |
| `aged-ledger` on tmpfs, to keep its writes from delaying others' fsync | Its limit on the heap failed in one run, with 17.5 MB against 7.9 on disk. The heap is the whole process's, so faster background work is the probable cause. It stays on disk; `connection-load` passed beside it. |
| Python environments built during the compilation | Not needed. They are installed in memory, in lanes that end before the tests do. |

## Checks that had stopped checking

| Check | Fault | Change |
| --- | --- | --- |
| Simulator | It drew genesis rules up to version 3. With version 4 as the newest, no seed had a settlement interval. The test of the coverage counters showed it. | It draws up to the newest version. |
| `known-bugs` | A script's uncaught exception exits with 1, which meant that its bug shows. | The script must also print `BUG: `. |
| Three scripts of old logs | They passed, or skipped their trigger, if the log lacked the planted proof. | That is a failure of the harness. |
| Provable models in `model_commands` | They were proved with version 2 only. | They use version 3. |

## Flaky tests

| Test | Cause | Change |
| --- | --- | --- |
| `library-releases.sh`, and other checks with unpinned packages | A release on PyPI | All versions are pinned. The newest libraries are compared before a release. |
| `results_cost_an_agent_a_few_kilobytes…` | 2,400 registrations had to fit into a round. | If they do not, it starts again with a round three times as long. |
| `saturation.rs` | The validator's start and the proofs had to fit into 3 s. | A slower setup is repeated with a later deadline. A stall of over a second near the deadline still fails these tests. |
| `scheduling_an_old_benchmark…` | Not confirmed. A validator that adopted the clock's jump 7 s after its peers answered the next round's request, instead of refusing it with `round_not_open`. | None. The helper already repeats such a request. |
| `serves_a_bank_while_stalled_uploads…` | Not found. It passed 134 of 134 runs on overloaded cores, and a reading of the eviction's path showed no lost wake-up. | None |

## The slower backends

`portable-prover` grew to 37 minutes. One test summed up to 2^20 labels for each of thousands of weights, which took half an hour on one thread without vectors. The labels enter the weights only through that sum,
so the test now states a random one, and takes 20 s. The step also starts its test executables together, because each ends with a few long tests.
Those of `zkpot-proof` and `zkpot-simd` then took 222 s and 1,724 CPU-s on eight cores of a Zen 3, beside builds. The step's other tests had taken 10 s.

## Dividing the tests

With rules version 4, the checks took 1,200 s after the build for 12,000 CPU-s. One step ran 107 test executables in turn on 12 cores, for 980 s at 28% of those cores. Four executables took 660 s of that,
and mostly waited for rounds. The workloads held all 32 cores for 200 s, and used about three.

| Option | Result |
| --- | --- |
| Five groups of executables, through Cargo's runner | Chosen. `-p` and `--exclude` resolve other features, and compile again. Two groups share 16 cores with 24 tests at a time. |
| The CPU-bound checks on 8 cores from the start, and the workloads on 24 | Chosen. It overlaps 200 s. |
| The CPU-bound checks under `SCHED_IDLE` on all cores | Not built. It would save an estimated 180 s more, but they would compete with the validators' low-priority threads. |
| One `cargo build --lib --bins --tests` | It does not replace the plain build: the tests' features change half of the crates. So the plain build runs at the same time, in its own directory. |

A replay of the steps' earlier times in the new lanes gives 860 s. The new groups' times in it are estimates.

In a fresh clone, with the previous release and the Python packages cached, a run then took 1,289 s, of which the builds took 383. Provers and the promise check shared its cores for most of that time.
The run before it failed three tests. One had an outdated count of an export's files. One expected a handshake for each of a processor's submissions, which reuse connections. And the check of HAProxy
took a starting peer's abandoned handshake for a lost source address.
