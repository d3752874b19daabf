# Promise check of direct admission

The problem: admission, the verifier and the ledger rules were rewritten after the [release check](release-check.md) of 0.1. This check was made
by an author of none of that code. It is the project's own check, made by a model, and no outside audit.

**Result.** No run lost a saved submission, forked, recorded a forgery or paid a wrong reward. Two promises about on-time submissions
do not hold as they were written: see [findings](#findings) 1 and 2. Both were [fixed later](arrival-stamps.md).

## Method

The workloads and scripts are in [experiments/promise-check](../experiments/promise-check). Each workload ran on fdbe50a (fe76f8a before a rebase), and with new seeds
on e24a6e9. Every run is listed. Unless stated, all processes shared one 32-core machine with other work, at load averages
of 11 to 86, so the times are no performance figures. `send_lag_ms` had a p99 of at most 11 there.

```sh
zkpot-bench run experiments/promise-check/liars.toml --seed 53003 --history liars.json
python3 experiments/promise-check/check_history.py liars.json --mutate     # needs PyNaCl
python3 experiments/promise-check/check_commands.py target/release/zkpot /tmp/commands 53101
```

Each history went through the built-in checker and through `check_history.py`, which shares no code with zkpot. The script encodes and hashes
headers and records itself, verifies the signatures with libsodium, and recomputes ranks, rewards and balances. On `changes`, in both
passes, each of its 20 checks detected a planted violation.

## Promises and evidence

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

## Runs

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

### The real commands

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

### 31 machines

`promises.toml`, seed 52001, ran on e24a6e9 with 600 banks, round trips of 80 ms, 31 two-core machines and one 8-core load generator.
Neither checker found a safety violation in its 2,793 saved calls, 160 forgeries and 9,242 reads. 11 honest submissions were saved up to 0.7 s after
a deadline, all in the round in which three clocks were 5 s behind, as security.md allows.

**236 of 2,700 were missing.** The generator was saturated (`send_lag_ms` p99 220). 167 valid calls really started on time and are not recorded. None of them had
written to 21 faultless validators by half a round trip before the deadline. The history cannot tell whether the generator or the validators delayed those handshakes.

## Findings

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

## Second read

b2fe0ab replaces `fitted_accuracy > unseen_accuracy + 0.02` in the rolling holdout test, which no model can meet at an unseen accuracy of 98.3%, with
an error rate ten times lower. Accepted, by reading: that is stricter whenever the unseen accuracy is below 97.8%, it still fails for a model that memorizes
nothing, and the assertion about the ledger's scores is unchanged.

## Not covered

- Soundness and zero knowledge beyond the runner's four kinds of forgery. `check_history.py` verifies no proof, and trusts the runner's `is_authentic`.
- It also does not verify configuration hashes, operators' approvals, the proposer order or the paths of inclusion proofs.
- Benchmarks over 4,096 rows, 12,000 banks, AVX2 and rounds of 10 minutes. The route of large proofs was forced with `route = "standby"`.
- Floods of connections, full disks, a backlog of over half a round, rolling holdouts, other metrics than `accuracy`, and upgrades from 0.1.
- Byzantine validators that collude or adapt, and banks that equivocate. The runner rewrites a correct validator's messages.
- Commits after e24a6e9.
