# On-time submissions went missing on loaded machines

**Found by** model-run fault tests: `all-faults`, `validators-100`, `target-size` and a workload with ten liars and 600 submissions in the last 2 s. Their traces did not show whether the bank or the validator was late.

**Tracing.** [The trace](../docs/workloads.md#tracing-a-late-submission) now has the time at which each notice left, and a validator can log each request's stamp. `send_lag_ms` now includes the wait for a cut-off's record.
We gave validators and load generators separate cores, and sampled each thread's `schedstat`. Each row is one run.

| Workload | Cores of validators, generators | On time, missing | First requests that a correct validator with a right clock called late |
| --- | --- | --- | --- |
| `all-faults` | 8, 4 | 0 of 699 | none that left before T |
| `all-faults`, seed 62001 | 3, 2 | 116 | The same. 81 met a backlog, and 35 started late, in the round whose cut-off record was late. |
| `all-faults` | 4, 1 | 17 | 438 notices left after T, up to 5 s late. Two lapsed at paused validators: their requests came 2.6 s after the pause. |
| `validators-100` | 8, 4 | 0 of 594, no violation | none that left before T |
| `target-size`, 600 banks submit | 9, 3 | 0 of 585 | none that left before T |
| `churn-wan` | 8, 4 | 0 | none that left before T |
| The liars | 6, 6 | 901 and 1,680 of 1,785 | none |
| The liars, 150 banks submit | 7, 5 | 0 of 438 | none |
| The liars | 9, 3 | 1,230 | 21,855 notices left after T. 2,289 lapsed: their request came over 2 s later, from a saturated generator. |

**A validator's queue made no request late.** With the liars on six cores, handshakes waited for over 7 s, and all 43,435 stamps of each run were at most 16 ms after their notice had left.
Those submissions were lost because the backlog outlasted S, which was 17.5 s. The checker reports them as `delivered_is_recorded`, and stays that strict. The verifiers, at nice 15, got 0.2 to 2 of the six cores.
Clients add to that load: one that has only an unverified vote after 10 s connects and uploads again.

**The last second of `churn-wan`.** Nine of its 19 submissions start at most 114 ms before T, and a notice on a new connection needs 120 ms. Release 0.3 refuses the same nine. In one run of `lying-wan`, a tenth started 166 ms before T,
and the generator sent most of its notices after T.

**Starved validators.** On one to three cores they answered `overloaded` or `no_quorum`, or too slowly for the checker's 5 s. Every `recovery` violation came from the workload's own steps: its change or its holdout was not saved in time,
and the three validators that should have joined then served nothing. All members caught up once the load ended. `target-size` was final after 66 s, which violates `timely_finality`; the tables alone took 5.8 of its 9 cores for over 90 s.
We did not reproduce the `benchmark_unavailable` answers. By the code, they mean that the rows are not stored yet, and the workload submits without waiting for their upload.

**Open.** Two runs had one `minority_is_refused` violation each. A validator accepted a single request within a second of being cut off, before it could detect that. It voted 5.5 or 11 s later, with its verifiers behind, instead of
refusing within 5 s. One vote admits nothing. `a_validator_that_is_cut_off_refuses_the_requests_in_its_backlog` is the expected failure.

**Attempt.** A validator ended its waiting requests with `no_quorum` once the grace period had passed. That test then passed. But a waiting request is also what keeps its round open, and a validator that has lost only its peers
still completes the banks' certificates. In `a_partition_between_the_validators_costs_no_receipt_of_a_backlog`, with a partition of 5 s across the deadline, 89 of 400 on-time submissions got a receipt instead of all.
That test's banks do not retry. Real ones do, and would upload again to a validator that is already behind. The attempt was undone: a late vote costs only time.

## The bug: a backlog was reported as `late`

**Symptom.** Five submissions that started 393 to 399 ms before T, and whose notices were on time, ended as `late`. That matches an earlier one at 389 ms. With a quorum of unverified votes, the error was `no_quorum`.

**Cause.** When the round is sealed, a validator ends a waiting request with `overloaded`. The client retries, and gets `late` once the round is final. It ignored that answer only if it had started 400 ms before T.

**Fix.** It also ignores it if f + 1 validators had voted or answered `overloaded`, and at most f others called the transaction late. A quorum of votes without enough verdicts is `overloaded` too. In the second run on six cores, none of the 1,680 ended as `late`.

**Tests.** `a_retry_after_the_record_does_not_make_an_accepted_submission_late` and `a_quorum_of_votes_without_verdicts_is_reported_as_overloaded`.

**Cost.** None. Only the code of the error changes.
