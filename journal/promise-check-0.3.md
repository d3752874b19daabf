# Promise check of release 0.3

The problem: after the [checks of 0.2](promise-check.md), admission got one route, streams and unverified votes, and old proofs became shards. This check was made
by an author of none of that code. It is the project's own, made by a model, and no outside audit.

**Result.** No workload lost a saved submission, forked, recorded a forgery or a late submission, or paid a wrong reward. The run of [the shipped binary](#the-shipped-binary) does not show that:
its checker reported 13 violations, among them `saved_is_recorded`, and its audits were lost. That checker had [a fault](bug-checker-omits-input-options.md) that yields such reports. The first pass found one fault of the product, one false sentence in the
manual and three faults of the checks. The last pass, on 64212c9, found nothing new.

## Method

Each workload's history went through the built-in checker and `tests/promises/check_history.py`. Nothing in a workload was changed but its seed. Those with 10 or more validators got 25 s
instead of 10 to start, except in the first quarter of an hour.

| Pass | Commits | Seeds | Machines |
| --- | --- | --- | --- |
| First | 7818b07, 9704867, 6c324e0, 25a6d78 | 61001, 61002, 62001 | One of 32 cores, shared with other work at load averages of 70 to 610. A sampled run got about four cores. |
| Separate | 25a6d78 | 61001 | Three of 8 cores for the validators, and one for four load generators. `backlog` ran on that one alone. |
| Last | 64212c9 | 63001 | The shared one, at load averages up to about 100 |

The last pass ran `check_commands.py`, all three random modes, and 34 workloads. These ran only in an earlier pass: `backlog`, `bad-downloads`, `burst`, `churn`, `churn-wan`, `connection-flood`, `dead-proposers`, `downloads`,
`flood`, `last-seconds`, `last-seconds-churn`, `lossy-wan`, `lying-wan`, `mixed-models`, `quorum-loss`, `results` and `validators-100`.

## Promises and evidence

The counts are the cases that `check_history.py` examined. The built-in checker reported no violation in these runs.

| Promise | Last pass, 37 runs | Separate, 16 runs | Not met |
| --- | --- | --- | --- |
| `saved` means a quorum's signatures | 36,264 | 24,693 | 0 |
| A saved submission is in its round's record | 36,438 | 24,693 | 0 |
| Rounds finalize in order, with no gap | 262 | 57 | 0 |
| Records are identical and never change | 138,401 | 67,371 | 0 |
| Reads show a prefix | 223,432 | 132,107 | 0 |
| No forged, copied or replayed proof is recorded | 2,166 | 7,340 | 0 |
| Entries are bound to key, round and benchmark, and rewards follow from the scores | 35,136 | 23,739 | 0 |
| Late submissions are refused explicitly | 1,504 | 209 | 0 |
| So are those to a minority | 111 | 9 | 0 |
| A refused submission is absent | 6,602 | 9,343 | 0 |
| Served proofs are the bytes sent, without a secret | 5,993 | 3,654 | 0 |
| An on-time submission never ends as `late` | 35,218 | 25,741 | 0 |
| With at most f faults it is recorded | 26,446 | 22,238 | 64 and 64, over the bank's limit; finding 4 |
| A holdout scores only registered models | 1,619 | 1,139 | 0 |
| A round is final before the next deadline | 262 | 57 | 2 without a quorum; finding 4 |
| Every validator catches up | 1,031 | 529 | 0 |

## The shipped binary

`tests/promises/run_deployment.py` ran 25a6d78, built as `scripts/build-release.sh` builds it, for six rounds of 600 s. Each of 31 validators had its own one-core machine, in regions A, B and C with round trips of 70, 120
and 170 ms. 600 agents ran on six machines: 480 in A, and 60 each in B and C. 540 had networks or logistic regressions and 60 had 100 trees, all trained on the card data. Rounds 1 and 2 used its 50,000 public rows, 3 to 5
two scheduled holdouts, and 6 one from `zkpot curator`, each of about 20,000 rows. T is the round's deadline.

| Round | Load and faults | Banks with a receipt |
| --- | --- | --- |
| 1 | All agents start, register and submit in the last 2 minutes. | 600 |
| 2 | C's 10 validators and 60 agents lose power 4 s after the opening, for 15 s. 480 banks deploy a new model from T − 30 s to T − 6 s, and all 31 validators lose power at T − 22 s. | 600 |
| 3 | C is cut off for 45 s. This was meant for the opening, and came when no agent was submitting. | 600 |
| 4 | A validator's machine is destroyed, and an empty one starts 2 minutes later; it admits after 1 s. 480 agents restart from T − 30 s to T − 6 s. B's validators are cut off from T − 20 s, so every receipt needs the new machine and two disks that are limited to 100 operations a second. | 600 |
| 5 | C is cut off with its agents for the first minute. They retry without an event, and have their receipts within 4 s of the end. All 31 validators lose power at T. | 600 |
| 6 | The round opens during that power loss. | 600 |

**The output after the first 50 s of round 6 is lost**, because the machines were shut down before it was copied. So round 6's record, the final audits, the receipt files and the read of the balances
were not checked, and round 6 has only the agents' word. The other checks of `check_deployment.py` ran on rounds 1 to 5.
It reported 3 of `hash_chain`, 3 of `saved_is_recorded`, 4 of `agent_result`, 3 of `result_is_reported`, not traced, in 4,579 receipts, 4,500 results, 3,480 scored entries (1,800 on holdouts), 96 late submissions and 137,761 reads.

A rehearsal of 7818b07 on one machine had 31 validators, 100 agents and seven rounds of 600 s, with kills, a pause and a wipe. It had no violation in 966 receipts, its audits passed, and two of its rounds used the curator's holdouts.

## Findings

**1. A repaired proof was not verified again. Fixed.** In `repair`, seed 61001, a validator showed a round 21 s after its deadline. The second verification (P4) had found a rewarded
proof damaged. The repair ended 1 s later, but the job ran again only after the next record. From 6c324e0 on, that seed and three others pass.

**2. Fast clocks cost more than in 0.2. By design.** A submission now needs f + 1 witnesses. With f validators faulty and f + 1 clocks up to 1.9 s ahead, `clock-limit`, `clocks`
and `small-skew` miss 100 to 108 of 336, 24 of 336 and 24 of 384 on-time submissions, where 0.2 missed none. Each is refused explicitly. The assumptions in security.md still made the promise of 0.2.
Both checkers now require the record to have every submission that is on time by f + 1 healthy clocks.

**3. Three checks were wrong.** The built-in checker expected a refusal 4 s after the deadline from a validator whose clock was 6 s behind. The independent one expected the outcome `refused` from a bank that had
crashed at a forged vote. Neither submission was recorded. `tests/promises/run.sh` did not require receipts, which had hidden finding 2. 9704867 corrects all three, and a second reader accepted it.

**4. The independent checker has no exception for two documented limits, and stays that strict.** It reports `on_time_is_recorded` for banks that were refused with `submission_limit`, in `mixed-faults`, `flood`,
`churn`, `churn-wan` and `lying-wan`. The built-in checker found each such refusal true. It reports `timely_finality` for rounds in which 11 or more validators were stopped, in `quorum-loss` and random `outages`.

## Runs that failed on the loaded machine

| Workload | Failure | Cause | Later |
| --- | --- | --- | --- |
| `deadline-faults`, `changes-under-faults` (twice), `dead-proposers`, `slow-uplink` (twice) | The validators were not ready in time | Each needs over a CPU-second for its tables. In a sampled start those threads ran for 38 s and waited for 462 s. | All pass |
| `rejoin`, two of three runs | Restarted validators showed a round 40 s late | Their background verifiers got about 5% of a core. Sampled metrics show that the work resumed before the next record, so no job was lost. | 0.2 s on separate machines; passes in the last pass |
| `deadline-faults`, `changes-under-faults` | Records took up to 16 and 22 s | Presumably the same, since both restart many validators; not sampled | Both pass in both later passes |
| `backlog` | 465 of 2,910 missing | The generator's `send_lag_ms` had a p99 of 433 | 0 missing at a lag of 13 ms |
| `all-faults`, seed 62001 | 19 of 713 missing, in the round that activates a change | **Not proven.** Handshakes took 4 to 7 s, and validators answered `late`. A notice lapses once its client has taken 2 s, but the history does not show which side was slow. | 0 missing with that seed and the validators limited to three cores, and in three other runs |
| `quorum-loss` | The runner ran out of its 20,000 file descriptors | The calls that wait for a quorum hold about 38,000, **at any load** | Passes with three or four generators |
| `last-seconds`, `last-seconds-churn`, `flood`, `connection-flood`, `bad-downloads` | 519, 105, 26, 0 and 0 missing; late records in the first, 16 missing downloads in the last | The generator reported that it had run out of file descriptors | All pass on separate machines |
| `validators-100` | 482 of 594 missing, and `delivered_is_recorded` | The same, at a lag of 3.8 s | **Not repeated** |

## Not covered

- Every workload whose comment says "Needs", which includes all with 12,000 banks; a valid run with 100 validators; and commits after 64212c9.
- Lying validators together with the shipped binary, and validators that collude or adapt.
- Other metrics than `accuracy`, AVX2, full disks, restored quorums, upgrades, and pruning beyond `pruning.toml`.
- Soundness and zero knowledge. Neither Python checker verifies a proof.
