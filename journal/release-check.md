# Release check

The problem: the [fault campaign](fault-campaign.md) checked code that has since changed, and its workloads mostly injected one kind of
fault, 15 s before the deadline. This check was made by an author of none of the validator, client or runner code: on bc55bbd, on 0674a16,
and in part again on 546e201. That commit differs by one condition for skipping views, and is the last to change a validator's or client's behaviour.

Unless stated, a run has 31 validators on three 8-core machines and the load generator on a fourth. They are AMD EPYC virtual machines whose
traffic passes through tunnels that use their own cores, and their speeds differ by up to a factor of 2, so the times here are not the headline
figures. "Missing" counts submissions that were first sent at least 1 s before the deadline and have no receipt. Every run is listed.

## Promises and evidence

The list was written from the requirements, the README and `docs/`, before reading the table in `docs/security.md`. The evidence is the 22 runs on
0674a16, with 154 rounds. The [9 runs on 546e201](#third-pass), with 88 rounds, had no violation.

| Promise | Check | Evidence |
| --- | --- | --- |
| `saved` means 21 signatures on that transaction | `proven_outcome` | 37,615 saved submit calls, each receipt or inclusion proof verified again |
| A saved submission is in its round's record | `saved_is_recorded` | None is absent, also when 10 of exactly 21 signers lose their disks, or all 21 lose power |
| With a quorum, an on-time submission gets a receipt | `on_time_missing` | 0 of 29,281 missing in 20 runs. The other two remove the quorum across deadlines, and miss only submissions sent then, or at most 9 ms before |
| Rounds finalize in order, with no gap | `ordered_rounds` | All 154, also across three deadlines without a quorum |
| Records are identical, and never fork | `identical_records` | Every record from every validator, with 15/16 splits, 10 Byzantine validators and faults during finalization |
| A burst does not push a round into the next | `timely_finality`, `finality_ms` | With a quorum, at most 5.5 s after a saturating burst, and 10.2 s with Byzantine validators |
| No reward without a valid proof for this key, commitment and round | `valid_proofs`, the audit | None of 1,710 copied, replayed, inflated or corrupt proofs is recorded. Every run's audit passed |
| Ranks, rewards, balances and proposers follow from the scores | `correct_rewards` | Every record agrees with a second implementation |
| Reads show a prefix that never changes | `prefix_reads` | Continuous reads of every validator, through kills, wipes, rollbacks and power loss |
| A late submission is refused explicitly | `late_is_refused` | No violation; none of the 473 honest late ones was saved |
| The minority of a partition refuses explicitly | `minority_is_refused` | No violation, with partitions in the process and in the network |
| A refused submission is absent | `refused_is_absent` | No violation |
| A permanent refusal is true | `truthful_refusals` | One report, [in which the check was wrong](#findings) |
| The ledger holds no weights or data | `public_data_only` | Up to 8 proofs per validator and run are the bytes sent, without weights or blinding seed. Zero knowledge itself rests on the [soundness tests](../docs/testing.md#soundness-and-privacy) |
| A holdout round scores only registered models | `holdout_cutoff` | 3 runs; no early release was accepted, and no unregistered model was scored |
| A change takes effect two rounds later, and retires keys | `valid_proofs`, `prefix_reads` | 3 runs replace up to 20 validators; all 30 submissions under retired keys were refused |
| A validator with an old or empty disk catches up before it answers | `prefix_reads`, `recovery` | Every validator served every round at the end of every run, and none exited by itself |

## What the checker lacked

| Promise | Gap | Added |
| --- | --- | --- |
| A quorum is 21 of 31 | The size came from the validators' code | An own count of the signers of receipts and finality certificates. No planted violation reaches it alone, because the ledger's verification rejects those first |
| Permanent refusals are true | Only three codes were checked | `invalid_signature`, `wrong_chain`, `wrong_benchmark`, `too_large`, `unregistered_commitment`, `submission_limit` |
| A final round answers with an inclusion proof | Not checked | `late` is false for a transaction in a record that the gateway has shown |
| The best scores decide who proposes | Only the replay, with the validators' code | A second implementation |
| The highest sequence number is the registration | The record's `is_current` was trusted | Computed from the registrations |
| Each check can fail | About ten branches had no planted violation | 9 more tests |

Still unchecked from outside: `/v1/status`, the explorer, and gateways that lie to clients, which only the client's tests with mock validators
cover. `timely_finality` skips a round unless 21 validators have no fault until the next deadline, which excludes many rounds of these workloads, so `finality_ms` was read too.

## First pass

The commit is bc55bbd. No run had a violation. `random-*` come from `scripts/generate_random_faults.py`.

| Workload | Seed | Missing | Receipt p50 / p99, ms | Slowest finality, ms |
| --- | --- | --- | --- | --- |
| `last-seconds-churn` | 7001 | **91** of 1,620 | 3,368 / 5,566 | 3,347 |
| The same with 150 banks and round trips of 160 ms | 7007 | 0 of 405 | 382 / 954 | 740 |
| `deadline-faults` | 7002 | 0 of 1,280 | 150 / 423 | 3,286 |
| The same with round trips of 200 ms and later faults | 7002 | 0 of 1,280 | 458 / 1,045 | 4,139 |
| `lost-signers` | 7003 | 0 of 1,782 | 73 / 159 | 1,883 |
| `mixed-faults` | 7004 | 0 of 1,676 | 534 / 1,368 | 2,760 |
| `weak-quorum` | 7005 | 0 of 1,697 | 107 / 3,358 | 3,279 |
| `changes-under-faults` | 7006 | 0 of 1,017 | 69 / 458 | 307 |
| `random-byzantine` | 7101 | **45** of 1,287 | 76 / 1,330 | 9,713 |
| `random-outages` with round trips of 20 ms and no loss | 7102 | 0 of 1,279 | 81 / 2,526 | 2,812 |
| `random-crashes` | 7103 | 0 of 1,316 | 80 / 115 | 987 |
| `random-outages` | 7104 | 5 of 1,268, with 16 or 21 validators killed | 106 / 2,284 | 2,861 |
| Regions, 120 s rounds; all faults but the replaced machine began too late for the bursts | 7201 | 0 of 1,149 | 460 / 486 | |
| Regions, 120 s rounds, with the faults [below](#31-machines-in-three-regions) | 7201 | 0 of 1,149 | 465 / 6,351 | |

## Findings

**1. Ten validators fail inside a saturating burst. Fixed.** `last-seconds-churn` sends 210 submissions a second, which keeps the three machines
at 100% for 6 s. Its seed stayed 7001, and each run followed a change of the code.

| Commit | Missing after the kill / pause / partition | Cause of those missing |
| --- | --- | --- |
| bc55bbd | 0 / 40 / 51 | The first hedge relied on a probe from before the failure, and the second came after the deadline |
| 3cf49f2, which probes again and hedges more often | 0 / 0 / 40 | Attempts to cut-off gateways resumed 300 ms after the partition. Apparently the saturated majority also reported overdue heartbeats |
| fc3778c, with 150 ms of tolerance during a backlog | 0 / 0 / 27 | The second hedge started 500 to 800 ms late |
| dd920b0 with the change of 2967c4d | 0 / 0 / 0 | |

The first two guesses for the late hedge, slow probes and a saturated load generator, were wrong: first hedges that were due at the same instants were
only 15 ms late. `poll_action` looked for the next probe before `select_action` had selected the gateways to probe, and then slept.

**2. Busy processes beside the validators. Reduced, not removed.** The fix for saturation verifies a backlog under `SCHED_IDLE`. `churn`, seed 7008, ran once
per commit with a busy loop on every core of the validators' machines. No run had a violation or a missing submission. The runs did not alternate,
and the last had other machines.

| Commit | Receipt p50 / p99, ms | Slowest finality, ms |
| --- | --- | --- |
| bc55bbd | 212 / 957 | 626 |
| 3cf49f2 | 217 / 2,135 | 543 |
| fc3778c | 630 / 4,324 | 3,701 |
| 0674a16 | 207 / 1,377 | 1,201 |

**3. Very short rounds. Documented, not fixed.** In `random-byzantine`, seed 7101, three Byzantine and three cut-off validators delayed round 18 by 9.7 s,
which matches the least drain timeout of 10 s. The rounds lasted 4 s, so by rule S5 round 20 never opened, and its 45 submissions were refused with `round_not_open`.

**4. `unknown_bank` for a key that has just been retired. The check was wrong.** On 0674a16, `all-faults` with seed 8004 reported 11 violations of
`truthful_refusals`, all for one transaction. It was a replayed proof for round 3, sent 163 ms after the deadline under a key that was rotated from
round 4. Eleven gateways answered `unknown_bank`, and nothing was recorded. The check called that false because the key was a member's in round 3. But `docs/api.md`
and `refuses_a_rotated_key_on_its_open_connection` require a retired key to lose all access. The check now also requires membership at the time of the answer,
which changes nothing before the deadline. A second reader accepted that. The workload was not run again: its saved history has no violation under the new check.
The consequence for a bank is in `docs/security.md`: it cannot settle an `unknown` outcome with its old key.

**5. Locks that a starved thread can hold. Found by reading, not measured, not fixed.** A `SCHED_IDLE` thread can hold the `OnceLock` of a verifier table that is
still being built, or the lock of the log. The primary or the consensus thread then waits for that thread's next time slice. This needs other busy processes.

**6. A flood of new connections. Not fixed.** It was found outside this check, and not repeated here. At thousands of requests a second, `concentrated-flood`
misses on-time submissions and violates `late_is_refused`; [the flooding entry](flooding.md) has the runs.

## Second pass

The commit is 0674a16. Only `all-faults` reported a violation (finding 4). "Last second" counts the missing among those first sent in the last second.

| Workload | Seed | Missing | Last second | Receipt p50 / p99, ms | Slowest finality, ms |
| --- | --- | --- | --- | --- | --- |
| `last-seconds-churn` | 8001 | 0 of 1,620 | 18 of 180 | 3,532 / 6,164 | 5,506 |
| `deadline-faults` | 8004 | 0 of 1,280 | 4 of 240 | 159 / 488 | 3,724 |
| `lost-signers` | 8002 | 0 of 1,782 | | 63 / 131 | 1,198 |
| `mixed-faults` | 8005 | 0 of 1,694 | 13 of 79 | 551 / 1,390 | 10,247 |
| `weak-quorum` | 8003 | 0 of 1,674 | 6 of 90 | 100 / 3,274 | 3,410 |
| `changes-under-faults` | 8004 | 0 of 1,032 | 6 of 144 | 92 / 387 | 436 |
| `random-crashes` | 8105 | 0 of 1,278 | 20 of 432 | 82 / 126 | 974 |
| `random-byzantine` | 8106 | 0 of 1,269 | 23 of 441 | 77 / 112 | 1,876 |
| `random-outages` | 8107 | 0 of 1,264 | 41 of 446 | 110 / 3,619 | 7,065 |
| `kill-all` | 8001 | 0 of 1,165 | 2 of 35 | 45 / 4,117 | 65, in round 2 |
| `wipe-all` | 8001 | 0 of 1,165 | 3 of 35 | 53 / 91 | 2,547 |
| `byzantine` | 8001 | 0 of 1,751 | 5 of 49 | 56 / 537 | 5,567 |
| `split-15-16` | 8002 | 137 of 1,172, without a quorum | 13 of 28 | 50 / 10,289 | 5,114 |
| `quorum-loss` | 8002 | 1,282 of 2,275, without a quorum | 83 of 125 | 65 / 6,282 | 45,497; current 0.8 s after the outage |
| `disk-loss` | 8002 | 0 of 1,756 | 0 of 44 | 47 / 150 | 404 |
| `bad-links` | 8003 | 0 of 1,738 | 5 of 62 | 45 / 345 | 2,251 |
| `all-faults` | 8004 | 0 of 668 | 1 of 67 | 68 / 228 | 1,580 |
| `holdout` | 8004 | 0 of 1,752 | 0 of 48 | 51 / 452 | 117 |
| `reconfiguration` | 8003 | 0 of 2,327 | 5 of 73 | 60 / 127 | 66 |
| `lossy-wan` | 8003 | 0 of 1,162 | 3 of 38 | 548 / 1,721 | 3,596 |
| `churn` beside busy loops | 7008 | 0 of 1,747 | 4 of 50 | 207 / 1,377 | 1,201 |

The flooding banks of `mixed-faults` are over their limit, and are not counted. Six of their honest submissions got `submission_limit`.

### 31 machines in three regions

The workload is [regions.toml](../experiments/regions/regions.toml), seed 8201: 600 banks, three model sizes and two rounds of 600 s. The benchmark is 50,000
real card transactions of the ULB/Worldline data set. Each validator has its own 2-core machine, 11 in region A and 10 each in B and C. The round trips
are 70 ms (A to B), 140 ms (B to C) and 210 ms (A to C). All banks are in C, and reach both sides of a partition. A power loss drops unsynced writes.

| Round | Faults, relative to the deadline | Missing | Receipt p50 / p99, ms | Record shown after the deadline |
| --- | --- | --- | --- | --- |
| 1 | A machine in A is replaced by an empty one, and is silent from −27 to −16 s. B is cut off from −11 to +11 s, so the quorum needs the new machine | 0 of 580 | 466 / 509 | 0.9 to 1.3 s; B 13.2 to 13.8 s |
| 2 | C is cut off from −21 to −5 s. A and B, the only signers since then, lose power at −14 s and restart at −12 s. B loses power again at the deadline, until +7 s | 0 of 577 | 509 / 7,198 | 1.0 to 2.4 s; B 8.3 to 9.7 s |

The history has 1,608 submit calls and 70,998 reads, and no violation with or without `check --faults`. All 1,188 honest submissions before the deadlines
were saved, the 12 after them got `late`, and none of the 160 forged proofs was recorded. `zkpot audit`, run on the replaced machine, passed with 1,301 proofs.

## Third pass

After the second pass, the simulator found that validators which all miss each other's `Closed` could nullify views without end. The commit is 546e201,
which has that fix and the corrected check of finding 4. No run had a violation. The other workloads of the second pass were not repeated.

| Workload | Seed | Missing | Last second | Receipt p50 / p99, ms | Slowest finality, ms |
| --- | --- | --- | --- | --- | --- |
| `last-seconds-churn` | 9001 | 0 of 1,620 | 7 of 180 | 3,434 / 5,324 | 4,794 |
| `dead-proposers` | 9001 | 0 of 1,746 | 5 of 54 | 47 / 84 | 842 |
| `byzantine` | 9001 | 0 of 1,746 | 5 of 54 | 62 / 317 | 9,694 |
| `quorum-loss` | 9001 | 1,259 of 2,262, all sent without a quorum | 101 of 138 | 74 / 6,661 | 45,535; current 1.2 s after the outage |
| `all-faults` | 9004 | 0 of 661 | 7 of 74 | 67 / 356 | 8,750 |
| `deadline-faults` | 9004 | 0 of 1,280 | 14 of 240 | 145 / 395 | 3,255 |
| `random-byzantine` | 9105 | 0 of 1,275 | 31 of 435 | 90 / 265 | 2,274 |
| `random-outages` | 9106 | 0 of 1,286 | 22 of 424 | 142 / 3,196 | 7,814 |
| Regions, round 1 | 9201 | 0 of 578 | 0 of 31 in the run | 466 / 549 | 1,200; B 14,400 |
| Regions, round 2 | | 0 of 579 | | 747 / 7,177 | 1,900; B 9,500 |

The regions run had new machines, two rounds of 600 s and the same faults, except that the replaced machine was in C. Its history has 1,608 submit calls and
73,660 reads, and no violation with or without `check --faults`. All 1,188 honest submissions before the deadlines were saved, the 12 after them got `late`,
and none of the 160 forged proofs was recorded. `zkpot audit` passed with 1,307 proofs.

`byzantine` and `all-faults` finalized more slowly than in the second pass. The fix waits for view timeouts in more cases, but the seeds also differ, and the
fault campaign saw up to 11.2 s in `byzantine` without it. One run each cannot tell these apart.

## Second reads

| Change | Verdict |
| --- | --- |
| 766c934, a returning client finds the new configuration | Accepted. Every honest submission of an activation round starts without that transition |
| Batch verification | Accepted. The factors come from the operating system after the proofs are fixed, and scale every term, the hint's too. The secret weights stay in constant-time code, and a failed sum falls back to single checks |
| 0a67fdf, f57a243, 53af0ce: the verifier's sums and tables, the prover's masks | Accepted. No equation changed, and the proofs that bc55bbd cached verify under the new code |
| 5f4fffc, 7709794: evidence for `submission_limit`, demotion | Accepted. A validator cannot make the evidence without the bank's key |
| a1e1f9d, 7e59957, 1cf35a6, dd10e33, 73d6d84, 36e19d2: quotas, heartbeats, dialling, `no_benchmark` | Accepted. They change timing and transient refusals only |
| e2ad09e, 3cf49f2, 1de10e5, fc3778c, 0674a16: the thread pool | No lost wake-up was found. A timeout on wall time would have repeated every long batch, which 3cf49f2 fixed. See findings 2 and 5 |
| e2ad09e, 52bb4b4, 2967c4d, 0674a16: failover | The first reading of e2ad09e missed the late hedge of finding 1, which only the trace showed. Accepted since 2967c4d |
| The condition in `nullify_views` of 546e201 | Accepted. It only withholds early `Nullify` ballots, so it cannot affect safety, and the view timeout still applies |
| 3ca97e4, three seeds per crash in a broadcast | As strict. The old seed still has the same time limit, and each kind still needs a run with all ten crashes |
| 547de53, the status before the benchmark's release | Stricter. It asserts `no_benchmark`, and then a healthy status |
| `hedges_once_before_the_deadline…`, 502 for 501 ms | Accepted. The difference is the new probe's round trip |
| The other changed tests | The same or more assertions, except in the thread pool, whose tests were rewritten with its design |

No change since bc55bbd touches signatures or certificates.
