# Review of arrival stamps, self-repair and restoration

This is our own review, by a model that wrote none of the reviewed code. It is not an outside audit. It covers the intake, sealing,
storage, repair, restoration and the workload runner from e186eca to 952dfe6, and the checks that changed since
[the previous review](admission-review.md). The reviewer wrote the fixes of repair and of the devnet, and nobody else has reviewed those.

Within the fault model it found no way to lose a saved submission, to admit a refused one, to record a late one, to send a vote or ack
before its write, or to serve a wrong value.

## Findings

| Finding | Evidence | Outcome |
| --- | --- | --- |
| A start skips a damaged record. Three of four validators with such damage and no index finalized round 1 again, empty, although each disk showed four reported rounds. Release 0.1 refused to start. | `a_quorum_that_has_lost_a_reported_record_waits_for_a_validator_that_has_it` read another record. | Fixed in 5d0b1ea: recovery lasts until every reported record is held. It takes more than f faults, but they can have one cause. |
| One member held `Closed` until the drain timeout, 60 s in a 10-minute round, with one idle connection: a long poll with a body, and one more byte. | `a_long_poll_with_a_body_does_not_delay_the_record` took 10,031 ms. | Fixed in b274286. |
| TLS reads until the socket is empty, so a connection counted as blocked while it held an unparsed request. A scan could miss it. | Reading. | Fixed in b274286. |
| After a clock correction of under 2 s, the second `Closed` waited for no scan. | Reading. | Fixed in b274286, without a test. |
| With that fix, 1,000 connections that trickle bytes after a notice could hold `Closed` for 22 s instead of 2 s. | Arithmetic. | Each pass now charges them its interval, up to 50 ms. No test. |
| A devnet that was stopped in round 1 could not resume a day later. | `resumes_days_after_a_stop_in_its_first_round` failed. | Fixed: a devnet allows a late start. |
| Four of CI's first 30,000 seeds failed with `SlowSeal`. | Seeds 3,954, 17,639, 20,524 and 26,607. | The bound ignored unused notices; see below. |
| The runner counted a timer's rounding twice for chunks that were due together, which shortened a delay by up to 1 ms. | Reading. | Fixed in 2da8ae6. |
| The manual said that a bank can finish its proof after its notice, although the id covers the proof. It omitted evictions and the 10 s timeouts as causes of a missed round. | Reading. | Corrected. |

The first two attempts at the long poll passed, because the socket looked blocked and had nothing to read. Their explanation was the third finding.

## Open weaknesses

- A stranger's flood of handshakes can delay a record until the drain timeout. The manual says so.
- The 10 s timeouts of a handshake and a body also run while the validator's own queue delays them. The retry may be late.
- A validator that starts on a damaged journal can sign again what it has forgotten, and loses a stored stop of its reports (P2, P4).
  It counts among the f without an operator's decision.
- A quorum whose logs are truncated and whose indexes are lost has no evidence of its reports, and behaves like one with old disks.
  So does a quorum that is restored from backups. The stop after a day covers only empty ledgers, and `allow_late_start` disables it while it is set.
- The periodic check takes any failed read of a benchmark for damage, and a failed write of `identity` stops the validator. Exhausted
  file descriptors would cause both; the API's budgets are meant to prevent that.
- The search for the next frame trusts a CRC-32. A value that imitates a frame at its exact offset, in a commit that is damaged later, could make a start fail.

## Journals with gaps

A throw-away change made every lost disk in the simulator keep its records and drop 10%, 30% or 70% of its journal entries and open
transactions. 30,000 seeds with 17,163 such starts had no panic, fork, stall or lost submission. Their only failures were the four above,
which also failed without the change. At 952dfe6, 20,000 unchanged seeds from 7,000,000 on passed.

## Restoration

By reading: the chain id covers the whole genesis, and every header signs it, so no round number, receipt or proof counts twice. Payouts
exclude the opening balances. Holdouts and the benchmarks that they replaced do not return. f validators cannot trigger the stop after a day,
because every quorum of recovery answers includes a validator with records. Nothing stops a surviving quorum from continuing the old chain;
that is the operators' duty.

## Durability and measurement

- A commit into the reserve is still one write and one `fdatasync` before its acknowledgement, also when the reserve has crossed into the next segment.
- Performing effects in batches keeps their order, and the check for a lost ledger precedes them.
- A client resets only a connection whose last request has been answered. The server sends no session tickets that could pass for an answer.
- The runner's delays now sum to their nominal value within about 1 ms. That change, and the generator's allocator, lower measured waits without
  a gain in the product, so figures from before 4b17f5c are not comparable with later ones.

## Changed checks

| Check | Verdict |
| --- | --- |
| Storage: a flipped bit in the replayed log, a truncated log | They required a refusal to start, which repair replaces. They now require a report and, for a flipped bit, the exact remaining content. **The refusal also prevented the first finding**; two new tests cover that. |
| Storage: a flipped bit in the indexed log | **Was weaker:** after reported damage it compared neither the reporting state nor the stored transactions. Restored. |
| Storage: a flipped bit in the index | It accepts one more kind of error, and still no wrong value. |
| Node: damaged log, damaged old round, deleted or truncated log | Replaced by tests of repair that compare every served value, and by one of a deleted directory. A validator now keeps saving after a truncation, once its journal is stored again. |
| Monitor: lateness from the first notice; history: `late_is_refused` from half a round trip after the call's start | Weaker as rule A1 prescribes. For a new connection the history's limit is one round trip looser than necessary. |
| Simulator: `SlowSeal` | Stricter for standbys. Weaker as rule S2 prescribes, by at most 2 s after a notice. It would not detect a client that leaves notices unused without need. |
| Simulator: owed receipts | Stricter for clocks. The new excuses need a slow API, which is a new fault, and match the manual's limits. |
| Simulator: the restarted forwarder | Now 16 runs, 1.5 s earlier. It fails under both B3 mutants. |
| History: `on_time_is_not_late`, `delivered_is_recorded`, truthful refusals | Stricter for clocks; as before for invalid transactions. |
| History: rolling holdouts, opening balances | New, with planted violations. An early upload is detected only if that holdout is later released. |
| Rolling holdouts: the memorizing bank | **Was weaker:** a ratio of error rates replaced a gain of 2 points, which 98.3% cannot reach. A gain of 1 point, three times the tolerance, is required again. The test was not run; its last run gained 1.6. |
| Storage: the reserve's writes take no injected fault | As strict for commits. No test fails a write of the reserve; by reading, that stops the validator. |
| Tree imports: the reference rounds a share of votes to 0.00005, not 0.00001 | **Weaker:** it hides one real difference from onnxruntime in 860 models, and any other within 0.000025 of the threshold. Accepted, because integer leaves need such a margin to keep ties, and now stated in the manual. It is stricter for boosting. |
| Connection flood, CI's seeds, mutants, the model check | Stricter. No mutant was deleted. |
| Proof rejection, tables, imports, the Python example in CI | As strict. Refusals of trees, missing values and 129 features went with those limits; the tests of format 1 keep theirs. |

## Not covered

- The proof crates, the importers, keys, the Python package and monitoring, beyond their changed assertions.
- Proxies, the listen queue's overflow, evictions, pauses and clock steps were read, not run against real processes.
- Restoration, the reserve and the runner were read; only their existing storage tests were run. No workload, benchmark or full `.ci/run`.
- Of the mutants, only the two of B3 were run. Systems other than Linux were not tried.
