# Promise checks of release 0.2

The problem: admission, the verifier and the ledger rules were rewritten after the [release check](release-check.md) of 0.1. Then came arrival
stamps, the clock rule, self-repair, trees and rolling holdouts. Both checks below were made by an author of none of that code. They are the
project's own, made by a model, and no outside audit.

**Result.** No run lost a saved submission, forked, recorded a forgery or paid a wrong reward. The first check found two broken promises about
on-time submissions, and the second no longer reproduces either. On 5de1b0e, 29 of the 37 files in `workloads/` ran and passed unchanged.
The second check's [failed runs](#failed-runs) come from two documented limits, a stalled load generator and a fault of the runner. None led to a change of the product.

## Second check

It has 72 runs, on 1733c04, de9cb14 and 5de1b0e. Each went through both checkers, by the [method](#method) of the first check, and every one is listed.
`check_history.py` now also encodes forests and the curator's transactions, and derives each round's rolling holdout and cut-off record hash itself.
On `rolling-trees`, each of its 22 checks detected a planted violation.

"Missing" is the summary's `on_time_missing`. The built-in checker reported no violation unless one is stated.

### Evidence on separate machines

The counts are the cases that `check_history.py` examined in the 28 runs on separate machines, all on 5de1b0e. Their `send_lag_ms` had a p99 of at most 8.

| Promise | Cases | Not met |
| --- | --- | --- |
| `saved` means a quorum's signatures | 58,462 receipts | 0 |
| A saved submission is in its round's record | 58,702 calls | 0 |
| Rounds finalize in order, with no gap | 95 hash links and Merkle roots, 849 certificates | 0 |
| Records are identical and never change | 176,289 reads | 0 |
| Reads show a prefix | 283,454 reads | 0 |
| No reward without a valid proof for this key, round and benchmark | 7,818 forgeries, 52,028 entries | 0 |
| Ranks, rewards and balances follow from the scores | 52,028 entries, 901 balance hashes and reads | 0 |
| Late and minority submissions are refused explicitly | 427 and 71 transactions | 0 |
| A refused submission is absent | 10,746 calls | 0 |
| The ledger holds no weights or data | 6,793 proof reads | 0 with a secret; 40 unanswered, [failure 1](#failed-runs) |
| An on-time submission never ends as `late` | 53,691 calls | 0 |
| With at most f faults, an on-time submission is recorded | 42,772 calls | 0 admissible ones. 55 were from banks over the limit of 8, and 7 had an unregistered model |
| A holdout scores only registered models, and follows the curator's entries | 4,018 entries, 13 rounds and releases | 0 |
| A round is final before the next deadline | 95 rounds | 2, in `quorum-loss` |
| Every validator catches up | 28 runs | 5 validators of one run, failure 1 |

The script knows no exception for the limit of 8, an unregistered model of a crashed bank, or a round without a quorum. It was left that strict, and those reports were traced afterwards.

### Three regions

`regions.toml`, seed 54001, ran on 31 two-core machines with round trips of 70, 120 and 170 ms between the regions. Three 8-core generators sent for
600 banks at 100 ms. It has the card data, networks, 18 banks with 100 trees, and a new holdout in each round from 5 on. T is the round's deadline.

| Round | Fault | Missing of 570 | Receipt p99, ms |
| --- | --- | --- | --- |
| 1 | 7 validators lie and 3 stall | 0 | 467 |
| 2 | Power loss on all 31 at T − 7 s | 0 | 3,101 |
| 3 | Power loss on a region of 10 at T − 1.6 s, for 18 s | 0 | 461 |
| 4 | A region of 10 is cut off from T − 10 s to T + 20 s, across a release | 0 | 472 |
| 5 | 6 lie and close early, 4 pause, and 11 clocks are 1 s ahead | 0 | 4,931 |
| 6 | A machine is destroyed at T − 22 s, and replaced by an empty one | 0 | 442 |
| 7 | None; the power loss of round 8 was meant for this deadline, and came late | 0 | 450 |
| 8 | 9 lie, and power loss on all 31 at T − 19 s | 0 | 4,186 |
| 9 | The same 5 are wiped and rolled back, and power loss on all 31 at T + 0.3 s, added during the run | 0 | 458 |

A power loss drops unsynced writes; the validators ran again about 2 s later. All 6,147 saved calls are recorded, 167 entries are forests, and the audit passed.
The run **failed `recovery`**: see failure 1.

`promises.toml`, seed 52001, which had missed 236 of 2,700 with one generator, missed **0** on the same 31 machines with three, and no regional delay.

### The included workloads

All ran unchanged on 5de1b0e, with their own seeds. The 31 validators shared three 8-core machines and had one generator, or six and four for the denser ones.

| Workloads | Missing |
| --- | --- |
| `all-faults`, `bad-links`, `burst`, `byzantine`, `changes-under-faults`, `churn`, `dead-proposers`, `disk-loss`, `holdout`, `kill-all`, `lossy-wan`, `lost-signers`, `mixed-models`, `reconfiguration`, `rejoin`, `weak-quorum`, `wipe-all`; denser: `crashing-banks`, `deadline-faults`, `flood`, `hot-gateway`, `last-seconds`, `last-seconds-churn`, `mixed-faults` | 0 of 39,601 |
| `quorum-loss`, `split-15-16`, which have no quorum for a time | 1,319 of 2,346; 106 of 1,188 |
| `smoke`, `trees`, `rolling`, on one machine | 0 of 319 |

Ten had also run on 1733c04 on one machine: `bad-links`, `byzantine`, `changes-under-faults`, `deadline-faults`, `kill-all`, `lost-signers`, `mixed-faults`,
`rolling` and `weak-quorum` missed none, and `quorum-loss` 1,316. Two more runs, of `trees` and `rolling` on loopback, tested the scripts for several hosts and missed none.

### One machine

The 32 cores were shared with other work, at load averages of 11 to 163. `send_lag_ms` had a p99 of at most 28, except where it is given below.
The seeds are 540NN, and 550NN on de9cb14.

| Workload | NN | What is new | Missing on 1733c04 | On a later commit |
| --- | --- | --- | --- | --- |
| `clocks` | 04 | It had missed 47 and 49 | 0 of 336 | 0, de9cb14 |
| `clock-limit` | 16 | Errors of 1.9 s on four of seven clocks, with f faults | 0 of 336 | 0, de9cb14 |
| `stamps` | 17 | Up to all validators are paused across the deadline | 0 of 288 | 0, de9cb14 |
| `repair` | 19 | `damage_files.py` flips, zeroes, truncates and deletes two running validators' files | 0 of 384 | 0, de9cb14 |
| `rolling-trees` | 18 | Forests, rolling holdouts and a change, with faults at the releases | 0 of 384 | |
| `long-rounds` | 15 | Five rounds of 600 s with the card data, trees and a rolling holdout; 7 validators, 40 banks | 0 of 180 | |
| `crashes`, `liars`, `changes`, `small-skew`, `distant-banks`, `standby`, `standby-crashes` | as below | | 0 of 2,400 | |
| `outages` | 06 | | 40 of 384, without a quorum | |
| Random `crashes` | 13 | | | 0 of 1,536, 5de1b0e |
| Random `outages` | 12 | | | 20 of 1,565, with 21 killed, 5de1b0e |
| Random `byzantine` | 11 | | | **106** of 1,519, 5de1b0e; failure 2 |

| `backlog`: commit, seed | Validators' cores | `send_lag_ms` p99 | Missing of 2,910 |
| --- | --- | --- | --- |
| 1733c04, 53014 | 2 | 26 | 0 |
| 1733c04, 54014 | 2 | 529 | **174**; failure 4 |
| 1733c04, 53014 | 1 | 16 | **66**; failure 3 |
| 5de1b0e, 53014 | 2 | 101 | **132**; failure 4 |
| 5de1b0e, 54014 | 2 | 178 | **19**; failure 4 |
| 5de1b0e, 53014 | 1 | 3 | **70**; failure 3 |
| 5de1b0e, 53014, three runs to find the cause of failure 4 | 2 | 7, 0.3, 6 | 0, 0, 0 |
| 5de1b0e, 53014, with the generator on 2 cores, likewise | 16 | 358 | **368** |

`check_commands.py` had no finding on 1733c04 with seed 54101, or on 5de1b0e with seed 55101. `submit` ended as saved, refused and unknown 83, 47 and 2 times,
and then 98, 30 and 4 times. Each `unknown` was settled as refused, and the audits passed.

### Failed runs

**1. Five validators did not start after the last power loss of `regions`. The runner's fault.** Its `rollback` restores a copy that it never syncs. The power loss
came 0.3 s after that, and left their `identity`, `watermark` and benchmark files empty. They stopped with `not a zkpot data directory identity file`, which gave 55 reports of `recovery`.
The other 26 finalized the round with every saved submission. On empty directories, as operator.md prescribes, the five admitted transactions again about 3 s later. The run was not repeated.

**2. A brief Byzantine fault can empty a round of 4 s. A documented limit.** Twice, 3 or 4 validators were Byzantine for under a second before a deadline, among other faults,
and that record took 10 s. The round after next could not open, and lost all 53 on-time submissions; the built-in checker reported each as `delivered_is_recorded`.
security.md states this for rounds under about 15 s. Most of the refusals say `recovering`, which does not name the cause. The messages were not traced.

**3. A backlog of half a round costs the rest. A documented limit.** With seven validators on one shared core, the round with two liars was still draining after 15 s.
Its remaining submissions were refused, as `overloaded` and never as `late`; one that was traced ended as `no_quorum`. The built-in checker has no exception for that, and reported 13 and 14 violations of
`delivered_is_recorded`. It stays strict. In the run that was traced, 46 calls of banks that crashed or withheld their certificates were not recorded either.

**4. A stalled generator loses submissions.** With seed 54014, nearly all the missing ones really started within 0.4 s of the deadline, and in each run one bank crashed after writing to 1 or 3 validators.
With seed 53014, 122 had started 0.4 to 0.75 s before it, and got `late` from the validators, which the client reported as `overloaded`. That would be the first check's finding 2 if their notices had arrived in time.
The history has only the start of a call, not the time at which a ClientHello left, so the evidence is indirect. All four runs on two cores with a lag under 30 ms lost nothing, and all three with a lag over 100 ms lost some.
A slow generator and validators with 16 cores give the same answers. `stamps`, in which the validators read nothing until after the deadline, loses nothing.

### Not covered by the second check

- `churn-wan`, `lying-wan`, `spike`, `last-moment`, `spike-12000`, `banks-12000`, `spike-trees` and `validators-100`. They were [timed](burst-cpu-time.md) on 73e6274, before the last changes of the client and the worker queue.
- Rounds of 600 s on 31 machines, AVX2, other metrics than `accuracy`, a schema change, categories and missing values.
- `zkpot curator`: the runner announces and releases by itself. No holdout expired or was withheld.
- Damage to the index, restoring to a new genesis, full disks, floods of connections or notices, and upgrades from 0.1.
- What the first check [leaves out](#not-covered) about soundness, colluding validators and the limits of `check_history.py`. A forest's proof was checked only by zkpot's own verifier.
- Commits after 5de1b0e.

## First check

It preceded arrival stamps and the clock rule, which [answer](arrival-stamps.md) its findings 1 and 2. The text describes the code of that time.

### Method

The workloads and scripts are in [tests/promises](../tests/promises), where `liars` is now `byzantine-behaviors`, and the two `standby` workloads went with their route. Each workload ran on fdbe50a (fe76f8a before a rebase), and with new seeds
on e24a6e9. Every run is listed. Unless stated, all processes shared one 32-core machine with other work, at load averages
of 11 to 86, so the times are no performance figures. `send_lag_ms` had a p99 of at most 11 there.

```sh
zkpot-bench run tests/promises/workloads/byzantine-behaviors.toml --seed 53003 --history liars.json
python3 tests/promises/check_history.py liars.json --mutate     # needs PyNaCl
python3 tests/promises/check_commands.py target/release/zkpot /tmp/commands 53101
```

Each history went through the built-in checker and through `check_history.py`, which shares no code with zkpot. The script encodes and hashes
headers and records itself, verifies the signatures with libsodium, and recomputes ranks, rewards and balances. On `changes`, in both
passes, each of its 20 checks detected a planted violation.

### Promises and evidence

The counts are the cases that `check_history.py` examined in the 13 runs of the second pass.

| Promise | Source | Evidence |
| --- | --- | --- |
| `saved` means a quorum's signatures on that transaction | brief | 13,296 receipts verified |
| A saved submission is in its round's record | brief | 13,721 saved calls; none is absent, also when all validators are killed, or f of exactly q signers lose their disks |
| Rounds finalize in order, with no gap | brief | 158 hash links and Merkle roots; 2,437 finality certificates |
| Records are identical and never change | brief | 49,748 reads |
| Reads show a prefix, also after a wipe or rollback | brief | 54,843 reads |
| No reward without a valid proof for this key, commitment and round | brief | None of 850 forgeries is recorded. 13,128 scored entries have their round's bank key. Every audit passed |
| Ranks, rewards and balances follow from the scores | ledger.md | Those 13,128 entries, and 319 balance hashes and reads |
| A late submission is refused explicitly | brief | 1,142 transactions, after the documented 4 s where a gateway was Byzantine or had a wrong clock |
| The minority of a partition refuses explicitly | brief | 33 transactions that reached only the cut-off side |
| A refused submission is absent | bank.md | 2,822 calls, also with lying validators |
| The ledger holds no weights or data | brief | Entries hash to their roots from the public fields alone. 1,416 served proofs are the bytes sent, without a secret, as the runner reports |
| A burst does not push a round into the next | brief | 157 of 158 rounds; finding 3 |
| With at most f faults, an on-time submission is recorded, even if its bank crashes or withholds the certificate | bank.md, protocol.md | **57 of 9,323 calls are not**, all in `backlog`; finding 2 |
| An on-time submission never ends as `late` | bank.md | **43 of 11,754 do**, all in `clocks`; finding 1 |
| A holdout round scores only registered models | security.md | 149 entries |
| A change governs two rounds later, and retires keys | protocol.md | The signatures and senders above were checked against the changed members |
| Every validator catches up | protocol.md | All served every round at the end, and none exited by itself |

### Runs

"Missing" is the summary's `on_time_missing`. The built-in checker reported no violation in these 26 runs. The seeds are 520NN and 530NN.

| Workload | NN | Validators | Faults | Missing, first pass | Missing, second pass |
| --- | --- | --- | --- | --- | --- |
| `crashes` | 02 | 10 | Kill, pause, wipe, rollback and cuts, mostly in the last second | 0 of 384 | 0 of 384 |
| `liars` | 03 | 10 | Each Byzantine behavior, while lying to banks or stalling | 0 of 336 | 0 of 336 |
| `clocks` | 04 | 7 | Clock jumps; small errors together with other faults | **47** of 336 | **49** of 336 |
| `changes` | 05 | 7 | Two changes and a holdout, with f faults in each round | 0 of 336 | 0 of 336 |
| `outages` | 06 | 7 | More than f fail, so refusals are allowed | 78 of 384 | 77 of 384 |
| `small-skew` | 07 | 7 | Errors of up to 1.5 s on up to 4 clocks, with f faults | 0 of 384 | 0 of 384 |
| `distant-banks` | 08 | 10 | Banks at 250 ms and 10 Mbit/s, with f faults | 0 of 240 | 0 of 240 |
| `standby` | 09 | 10 | `liars` on the route of large proofs | 0 of 336 | 0 of 336 |
| `standby-crashes` | 10 | 10 | `crashes` on that route | 0 of 384 | 0 of 384 |
| Random `byzantine` | 11 | 31 | `scripts/generate_random_faults.py` | 0 of 1,530 | 0 of 1,548 |
| Random `outages` | 12 | 31 | The same | 0 of 1,542 | 4 of 1,511, with 11 killed |
| Random `crashes` | 13 | 31 | The same | 0 of 1,531 | 0 of 1,529 |
| `backlog` | 14 | 7 | 970 banks in 1 s; `taskset` puts all validators on two cores | 0 of 2,910 | **50** of 2,910 |

#### The real commands

`check_commands.py` runs 12 banks' `zkpot submit` and four `zkpot agent` processes on a devnet of 7 validators. It kills, pauses and wipes 2 to 7
validators about 1 s before each deadline, and kills two of the agents in each round. In all four runs, every outcome and exit status agreed with the
records, all validators showed the same records, and the audit passed. No call ended as `unknown` in the first two, so the outages
were lengthened after each.

| Commit | Seed | `submit`: saved / refused / unknown | `unknown` settled as saved / refused | `agent`: saved / refused |
| --- | --- | --- | --- | --- |
| fdbe50a | 52101 | 88 / 32 / 0 | | 60 / 0 |
| fdbe50a | 52102 | 83 / 37 / 0 | | 62 / 0 |
| fdbe50a | 52103 | 92 / 34 / 6 | 0 / 6 | 62 / 4 |
| e24a6e9 | 53101 | 92 / 36 / 4 | 1 / 3 | 60 / 4 |

#### 31 machines

`promises.toml`, seed 52001, ran on e24a6e9 with 600 banks, round trips of 80 ms, 31 two-core machines and one 8-core load generator.
Neither checker found a safety violation in its 2,793 saved calls, 160 forgeries and 9,242 reads. 11 honest submissions were saved up to 0.7 s after
a deadline, all in the round in which three clocks were 5 s behind, as security.md allows.

**236 of 2,700 were missing.** The generator was saturated (`send_lag_ms` p99 220). 167 valid calls really started on time and are not recorded. None of them had
written to 21 faultless validators by half a round trip before the deadline. The history cannot tell whether the generator or the validators delayed those handshakes.

### Findings

**1. A round can close early within the stated assumptions. Documented, not changed.** In round 7 of `clocks`, f validators send `Closed` early
and f + 1 correct clocks are 1 s ahead, which is within `max_clock_skew`. Together they are a quorum. The round was final 0.79 and 0.67 s before its
deadline, and 23 and 24 of 48 on-time submissions were refused, most as `late`. bank.md said that only a slow clock at the bank causes that.

Round 5 lost 24 and 25 with no Byzantine validator. There, f validators' clocks had been an hour ahead for 8 s, two rounds earlier. By the code, the `Closed`
that they signed then completed the certificate; the messages were not traced. `small-skew` is the control: the same fast clocks, alone or with f validators
killed or paused, lose nothing. The built-in checker excuses all of this, because it counts any clock error as a fault.

**2. Saturated validators lose on-time submissions before the arrival stamp. Not fixed.** The design says that a backlog costs time, never an on-time
submission, and rule A1 said that arrival is stamped before any queue. But the stamp follows the TLS handshake and the socket read. In `backlog`,
handshakes took up to 1.6 s, and validators answered `late` to requests that were written up to 0.45 s before the deadline. The verification queue does
what is promised: in the runs without a loss, receipts took up to 7.4 s.

To look for a regression, both builds then ran seed 53014 side by side, three times, on separate pairs of cores.

| Commit | Missing of 2,910 | Built-in checker |
| --- | --- | --- |
| fdbe50a | 0, 0, 0 | No violation |
| e24a6e9 | **50**, 0, 0 | One violation of `delivered_is_recorded`, in the first |

In all, e24a6e9 lost submissions in 2 of 4 runs and fdbe50a in 0 of 4, which is too few to tell them apart. The only change to that path between them
pins threads to cores, and is inactive here because the runner sets thread counts. Each validator had under a third of a core for 1,000 handshakes a second.

**3. Rounds of 4 s can overlap. Already documented.** One round of random `byzantine` (seed 52011) was final after 4.9 s, and one of random
`outages` (seed 53012, with 16 validators killed) after 5.8 s. Neither lost an on-time submission.

### Second read

b2fe0ab replaces `fitted_accuracy > unseen_accuracy + 0.02` in the rolling holdout test, which no model can meet at an unseen accuracy of 98.3%, with
an error rate ten times lower. Accepted, by reading: that is stricter whenever the unseen accuracy is below 97.8%, it still fails for a model that memorizes
nothing, and the assertion about the ledger's scores is unchanged.

### Not covered

- Soundness and zero knowledge beyond the runner's four kinds of forgery. `check_history.py` verifies no proof, and trusts the runner's `is_authentic`.
- It also does not verify configuration hashes, operators' approvals, the proposer order or the paths of inclusion proofs.
- Benchmarks over 4,096 rows, 12,000 banks, AVX2 and rounds of 10 minutes. The route of large proofs was forced with `route = "standby"`.
- Floods of connections, full disks, a backlog of over half a round, rolling holdouts, other metrics than `accuracy`, and upgrades from 0.1.
- Byzantine validators that collude or adapt, and banks that equivocate. The runner rewrites a correct validator's messages.
- Commits after e24a6e9.
