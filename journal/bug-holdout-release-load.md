# Missed submissions in the round that releases a holdout

**Found by** runs of `workloads/all-faults.toml` on 6 cores, which missed 8 and 17 on-time submissions, and by an agent whose first vote on a holdout of 500,000 × 433 took 28 s. Both were attributed to the tables of proof version 3, without a measurement.

## The workload

Two runs of release 0.5.0 on 5 cores with AVX-512, which 31 validators and the load generator shared. The table has the CPU-seconds of all threads of a name in 3 to 4 s, in the first run.

| Interval | All | `api` | Load generator | `verifier-tables` |
| --- | --- | --- | --- | --- |
| An ordinary burst | 7.4 | 1.4 | 0.9 | 0 |
| The release | 15.5 | 6.3 | 3.6 | under 0.7 |
| The deadline, 3 s later | 15.1 | 4.7 | 3.2 | 2.7 |

The cores were saturated in both later intervals, the median receipt of that round took 1.0 s instead of 34 ms, and one of 699 on-time submissions was missed. The second run had the same figures within 1.5 s.

So the tables are at most a fifth of that load, and they run at nice 15. Most of it is in the API threads and the generator, whose profile shows key exchanges and signatures: 150 banks open new connections to download the holdout, in the same 3 s as they submit.
Each validator's part is about 0.3 CPU-seconds, which matters only because 31 share the cores. That is not fixed. Fewer handshakes for a small file's manifest would reduce it.

## Tables on one core

An independent, model-run test of proofs found one real defect on this path. If a waiting proof started the computation of the tables, their pool inherited the affinity of a pinned verifier thread, and so used one core.
`run_at_current_priority` now builds the pool with the process's cores. The test is `the_pool_of_a_pinned_thread_uses_all_cores`, and the fix costs four system calls for each pool.

The agent's 28 s were not measured again. No vote on a benchmark can precede its tables, whatever computes them.
