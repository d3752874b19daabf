# Fault campaign

The problem: the promises had been checked in the simulator, but most fault workloads had never finished on real processes. The three
that had failed had run at a load average of 200 to 460, so their failures could have been overload or bugs. This check was made by
an author of none of the validator, client or runner code.

All runs have 31 validators, 600 banks and 50,000 rows, except `all-faults` (150 banks, 1,024 rows). The machines are AMD EPYC virtual
machines whose traffic passes through tunnels that use their own cores. Their speeds differ by up to a factor of 2, and their clocks by
tens of milliseconds, so the times here are not the headline figures. "Missing" counts on-time submissions without a receipt.

## What the checker lacked

A fresh list of the promises in the requirements, the README and `docs/` was compared with the checks. Each addition has a planted violation.

| Promise | Gap | Added |
| --- | --- | --- |
| Rewards follow the rule | The independent check covered only their order and total. The amounts came from the validators' code | A second implementation of the rule, and of the pool, metric and benchmark in each record |
| Balances, also across a key rotation | Never read | Read from every validator, and compared with the sum of the rewards |
| A burst does not push a round into the next | A round could be final at any time before the run ended | `timely_finality` |
| Refusals are explicit errors | A false `late` or `unknown_bank` passed | `truthful_refusals` |
| The minority refuses | An attempt counted only if it ended during the partition, so a gateway could hold it until the end | It counts once the partition has lasted 5 s of it |
| A transaction is recorded once | Only the replay noticed | Checked directly |

Still unchecked from outside: `/v1/status`, inclusion proofs other than those that answer a submission, and the explorer. A workload's
Byzantine validators rewrite only their messages to peers; lying gateways are covered by the client's tests with mock validators.

## Defects found

None broke agreement or lost a saved submission.

| Symptom | Cause | Fix | After |
| --- | --- | --- | --- |
| 32 of the first 33 runs ran out of 32 GiB after about 900 proofs | The prover freed 35 MB of tables in a rayon job, which a pool that goes from proof to proof never runs. The first guess, fragmentation by aligned allocations, was wrong: a lower `mmap` threshold changed nothing | 8ba35ca: a thread frees them | 0.5 GB after 1,100 proofs |
| The 33rd: "Address already in use" | These machines' ephemeral ports start at 16384, inside the devnet's range | a765844: ports 10000 to 15999 | Not seen again |
| After a 50 s pause, validators answered reads 6.1 to 7.3 s after they resumed, although their logs showed the rounds after 3 s | They made a TLS handshake with every abandoned connection in the listen queue | 62617e8: a closed connection is dropped first. The first attempt, aae8672, had no effect, because Tokio assumes that an accepted socket is readable; its own test showed that | 0.5 to 1.9 s in 10 runs. The client's probes and the verification priorities changed in between, so the fix was not timed alone |
| `holdout`: 1 missing, whose probe took 1.8 s; one receipt took 18.6 s | All 600 downloads share the load generator's link. The client also doubled its concurrent downloads after 0.5, 1.5, 3.5 s... even while the first was receiving | 00a152e: one download at a time, and a further one after 4, 12, 28 s... | None missing in 2 runs, on other seeds. The last bank has the rows after 14.4 and 14.5 s, from 18.1 and 27.9 s |

One pass of 8 runs, and the starts of 16 more, were void, because the campaign's script gave the hosts and the load generator different ports.

## Three test changes, read a second time

| Change | Verdict |
| --- | --- |
| The runner's new clients start with the known configurations | Right that a bank stores them, but weaker: no request discovered a change under load. Since 766c934 each bank's submission in the activation round has to. `all-faults` still misses none, so the earlier 80 missing were probably overload |
| `bounds_the_queue_of_a_stalled_peer…` allows an early `PeerConnected` | Accepted. It drains the events before the last drop, and still requires one after it |
| `admits_through_a_validator_that_replaced…` waits for the benchmark | Accepted. Until then the refusal is `benchmark_unavailable`, which clients retry elsewhere |

The earlier versions of the last two were never committed, so they were judged as they stand.

## One 8-core machine is too small

Commit a765844, with all validators and the load generator on one machine. The CPU was 89 to 100% busy in the busiest tenth of every
full-size run, and the load generator was up to 9 s late. Verification alone needs 31 × 16 × 8 ms = 4 cores in a burst, and more for a
backlog.

| Workload | Runs | Violations | Missing per run |
| --- | --- | --- | --- |
| `kill-all` | 5 | 0 | 91 to 297 |
| `wipe-all` | 5 | 0 | 21 to 125 |
| `split-15-16` | 5 | 0 | 181 to 227, of which 50 to 73 in the round whose split ends 10 s before the deadline |
| `quorum-loss` | 5 | 0 | 1,658 to 1,739; current after 14 to 18 s |
| `byzantine` | 5 | 0 | 0 in four runs, 69 in one |
| `holdout` | 2 | 2: only 475 and 187 banks had the rows by the deadline | 377, 720 |
| `reconfiguration` | 2 | 0 | 0, 73 |
| `disk-loss` | 1 | 0 | 97 |
| `bad-links` | 2 | 0 | 3, 14 |
| `all-faults` | 1 | 0 | 0 |

Overload cost receipts, but no safety. To tell overload from a bug, the same workloads and seeds ran again with the validators on three
8-core machines and the load generator on a fourth. No limit, timing or size was changed.

## Four 8-core machines per run

The first pass has seeds 100 to 131, on 62617e8; its `kill-all` runs and three `wipe-all` runs are on 2954421 with the change of aae8672, as is `all-faults`. The second has seeds
200 to 231, on 00a152e. `all-faults` ran on one machine.

| Workload | Runs per pass | Violations | Missing, pass 1 | Missing, pass 2 | Receipt p99 in pass 2, ms | Pass 2 also showed |
| --- | --- | --- | --- | --- | --- | --- |
| `kill-all` | 5 | 0 | 0 | 0 | 3,837 to 4,600 | All 31 report the round 2.7 to 3.2 s after their restart |
| `wipe-all` | 5 | 0 | 0 | 0 | 96 to 115 | Finality in 1.9 to 3.2 s in the round of the wipes |
| `split-15-16` | 5 | 0 | 126 to 153 | 140 to 167 | 10,348 to 10,831 | Final 0.2 to 0.5 s after the split ends |
| `quorum-loss` | 5 | 0 | 1,254 to 1,274 | 1,254 to 1,268 | 5,834 to 7,277 | See below |
| `byzantine` | 5 | 0 | 0 | 0 | 284 to 580 | Finality in 1.0 to 11.2 s |
| `holdout` | 2 | 0 | 0, 1 | 0 | 971, 1,041 | 600 banks hold the rows while 10 validators are down |
| `reconfiguration` | 2 | 0 | 0 | 0 | 101, 113 | 10 validators replaced and a key rotated; the audit passes |
| `disk-loss` | 1 | 0 | 0 | 0 | 153 | |
| `bad-links` | 2 | 0 | 0 | 0 | 279, 436 | Finality in up to 3.4 s |
| `all-faults` | 4, then 5 | 0 | 0 | 0 | 233 to 920 | |

In `split-15-16` and `quorum-loss` no quorum exists at some deadlines. Each missing submission was first sent during such an outage, or at most
98 ms before it began. At most 4 per run ended as `unknown`, and the others were refused with `no_quorum`.

**Three missed rounds.** The target is a current ledger within 5 s. In pass 2, the validators that had kept running or were paused showed
all three rounds 0.5 to 1.2 s after the quorum returned. The slowest of the six restarted ones took 3.8, 4.0, 4.7, 4.8 and 5.3 s, so one
run missed the target; in pass 1 it took 3.3 to 4.8 s. In the one log that was read, from an earlier run, half of that time passed before
the validator had started, and half in recovery, on a host where ten validators were verifying the backlog.

The earlier failures did not recur: no late attempt was unanswered or got `outcome_unknown`.

Eight more workloads ran once each on 00a152e, with seeds 400 to 407, and had no violation and none missing: `churn`, `churn-wan`,
`lossy-wan`, `dead-proposers`, `rejoin`, `flood`, `mixed-models` and `last-seconds`.

One defect from those runs is not fixed. In `churn`, a bank that had already sent 9 transactions in the round submitted while 10 validators
were paused. Most gateways answered `no_quorum` instead of `submission_limit`: validators reach the limit at different times, and with
exactly 21 running, one that declines leaves no quorum. The refusal is right, but its code is transient, so the client made 279 attempts until the deadline.

## 31 machines in three regions

Each validator has its own 2-core machine: 11, 10 and 10 per region, with round trips of 80, 160 and 200 ms between the regions. All
banks are on one 8-core machine in the first region, so their own links have real delays too. The benchmark is the 50,000 real card
transactions of the ULB/Worldline data set, and each bank trains on a tenth of 120,000 other rows. A power loss kills the processes without closing
their connections and drops unsynced writes. Partitions are in the network, and the banks reach both sides.

| Commit | Rounds | Faults, relative to the deadline | Violations | Missing | Receipt p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| 12ed730 with the checks of 2954421 | 3 of 70 s | 1: power loss on all 31 at −15 s | 0 | 0 of 1,752 in the run | 221 / 4,405 |
| | | 2: power loss on all 31 at the deadline | | | 230 / 282 |
| | | 3: 10 disks full from −34 to −8 s, an 11th from −22 to −16 s | | | 238 / 7,924 |
| 62617e8 | 2 of 90 s | 1: power loss on all 31 at −25 s; a machine destroyed at −14 s and replaced by an empty one | 0 | 0 of 1,152 | 281 / 4,020 |
| | | 2: none; the partition was scheduled wrongly and began after the round | | | 215 / 384 |
| 766c934 | 2 of 90 s | 1: a 15/16 split from −22 to −12 s | 0 | 0 of 1,152 | 214 / 10,837 |
| | | 2: a region cut off from −20 to +10 s | | | 209 / 233 |
| **00a152e** | **2 of 600 s** | 1: power loss on all 31 at −24 s; a machine destroyed at −14 s, and an empty one started at +51 s | 0 | 0 of 1,152 | 256 / 3,475 |
| | | 2: a region cut off from −19 to +11 s, so that the quorum needs the new machine | | | 212 / 242 |

Every run ended with an audit from the genesis, which passed. Each history was checked without its faults, and all but the first again
with `check --faults`. The last has 1,690 submit calls and 72,146 reads. All 1,188 honest submissions before the deadlines were saved, the 12
after them got `late`, and none of the 160 forged proofs was recorded. The majority reported its round 2 about 0.5 s after the deadline.

**Full disks.** Each of the 10 validators stopped with "cannot use the data directory: No space left on device (os error 28); free disk
space or repair the disk, then start the validator again", and did so again when it was started on the full disk. While 11 disks were
full no receipt was issued, although the other 20 validators ran, so none of the 11 acknowledged anything. The 121 waiting submissions
had receipts 2 s after one disk had space again. The other 10 recovered within about 3 s of their start, after discarding a torn write.

**Partitions.** Gateways on a minority side answered every attempt within 2.8 s. A duplicate of a transaction that was already admitted
gets `outcome_unknown` there, which is true. The cut-off region showed the round 5.7 to 7.1 s after the partition ended. It reconnected within about 1 s, and
by rule P2 it then fetches and verifies the proofs that it missed.
