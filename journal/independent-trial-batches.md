# An independent trial of batches

This is a model's review, not an outside audit. It wrote none of the changes: batched admission, shared streams, the submitter timeout, early votes, the fetcher, id differences, the precomputed record,
record indexes, the audit of payments and the agent for processors. It ran commit 8af47b31 on real processes, on a machine that compilers kept saturated, so it reports no latency.

It found no forged or lost receipt, no recorded refusal, no invalid or late entry, no fork and no panic. It found one regression: on-time hosted banks lost their round at paused validators. It had three causes, which are all fixed.

## The regression

A paused process [stamps all unread bytes](stream-stamps.md) of a connection with the arrival of the last one. A processor's channel therefore left its stream of notices unwritten across the deadline.

1. The stream of proofs still got a ping at T + 2 s, or later proofs. That restamped the request. The time before the new frame also counted as the client's delay, so the detached notice lapsed.
   A stream of proofs now gets no ping near a deadline while an on-time request is unanswered, and no request either once it is silent.
2. A batch's window ends 400 ms before T at the latest, and the channel protected only what reached it before that same moment. Calls from 425 to 400 ms before T were thus unprotected. The channel's margin is now 300 ms.

| On-time submissions without a receipt | Before batches | With batches | After 1 | After 1 and 2 |
| --- | --- | --- | --- | --- |
| Of 24: four validators, one down, one paused from T − 1 s for 12 or 50 s | 0 | 1 | 0 | 0 |
| Of 288: `hosted-stamps` | 0 | 37 | 11 | 0 |
| Of 720: the same faults with 150 banks, 100 ms and pauses from T − 0.6 s or later | 0 | not run | not run | 0 |
| Of 720: likewise with pauses of 7 to 8 s, from T − 4 or − 2.6 s | 0 | 188 | 12 | **8** |

Each cell is one run, and four in the first row. No workload had both processors and a pause across the deadline, and the simulator has no shared streams. `tests/promises/workloads/hosted-stamps.toml` now has both.

**The third cause.** The last eight were the largest processor's last batches in one round, which three of seven validators answered with `late` after a pause of 8 s. Three of four repetitions of that round had such answers, though from too few validators
to cost a receipt. In their logs the request's last byte arrives at the resumption, as after a full receive buffer, so it depends on its detached notice. One request still gets its notice's time, and the next ones get none, although
those notices share one stamp. So the stream of proofs overtakes that of notices. A validator now reads a member's other streams up to the deadline before it stamps a request as late. On-time requests never wait for that.
A test makes the stream of proofs readable first, and gets `late` without the fix. The workload `hosted-long-pause` lost nothing in four runs with the fix, but on another machine also nothing in three without it, so only the test shows the gain.

| Option | Result |
| --- | --- |
| Protect the stream of proofs as that of notices | Rejected by reasoning. In a burst it always has an unanswered request, so the last proofs would move in front of the admissions. |
| Let no notice lapse after a pause | Rejected by reasoning. A resumed validator can read the request before the notice on the other stream. |
| **Protect it after 300 ms of silence** | Kept. A healthy validator's stream is not silent in a burst. The cost at full size has not been measured. |

## Promises and their checks

| Promise | Check | Result |
| --- | --- | --- |
| A receipt's transaction is recorded; validators report identical records in order; a refused, late or forged attempt is absent; rewards are right | Eleven fault workloads with 80% of the banks on three processors, through both history checkers: `kill-all`, `disk-loss`, `rejoin`, `split-15-16`, `deadline-faults`, `reconfiguration`, `lying-wan`, `false-votes`, `weak-quorum` and `lost-signers` with 10 validators and 150 banks, and `returning-quorum` with 1,500 banks | Holds |
| An early voter loses no receipt | 4 validators, 1,500 banks, 400 ms. In each of four bursts one returns with its own, an empty or an old disk, and another stops | Holds, with all 5,629 on-time submissions saved |
| Disks can be replaced in turn once `/ready` answers | All four, in round 1 and again in round 2, after 300 batch receipts each | None lost |
| No bank loses its round beside a slow validator if it kept it before | 48 runs, each against the same run before batches: one of four validators is down, and another is paused, killed, emptied, partitioned, slowed or starved for 12 to 50 s across T | The regression above. The other runs differ by up to 3 of 24, all sent within 0.3 s of the moment when the quorum, or a killed validator, was lost |
| Overlapping and killed agents do no harm; a hosted receipt verifies alone | `tests/faults/clients/check_overlapping_processors.py`: two agents for 80 banks, killed around five deadlines while a validator of an exact quorum restarts or loses its disk. Shared subdirectories under rules 4, and copies under rules 3 with validators of release 0.4.2 | Holds. The audits of both scopes pass |
| Record indexes are only a cache | The same script flips bits, exchanges and truncates files, deletes the directory and replaces it by a file | All 406 responses are unchanged after each |
| A bad member or request costs only itself | `tests/faults/checker/check_malformed_batches.py`: 13 rounds of empty, oversized and inconsistent bitmaps, repeated indices, foreign certificates and a faulty signer | No exit, and no wrong vote among 2,573 or ack among 1,450 |
| All promises, from outside | The black-box checker with a faulty peer, after fix 1 | No violation in 28,700 cases |

Two first runs, `deadline-faults` and the early voters, were starved by 100 other validators on three cores. They lost on-time submissions and finished rounds late, but kept every receipt.
Two first runs of the agents missed proofs for the same reason. The table has their repetitions on twelve cores, with the same limits.

## Are the changed tests as strict as before?

| Change | Finding |
| --- | --- |
| Two timeout tests of the submission machine | The machine has no request timeout any more. The client's tests of dropped connections, and new tests of the machine, cover the same cases. |
| `a_validator_that_ignores_the_repetition...` | **Looser.** It was an expected failure for a bound of 10 s, and now passes with exactly 12 s. The known issue remains. |
| The simulator's silently dropped connection | **Looser.** It is reported as closed after 10 s, so the simulator assumes the client's detection instead of running it. Behind a load balancer the client takes 30 s. |
| The obligation under the submitter timeout | **Looser than the guarantee.** The bound on a receipt includes the validators' own verification and disk times, of up to 2 s for each vote, although S8 extends the cutoff for those above 1 s. A backlog still excuses nothing before T + S, apart from 1 s for each request. |
| The five B mutants | They remove the same rules. `run.sh` now also accepts a failure of the submission machine's own tests, so it no longer shows that the simulator detects them. They were read, not run. |
| Recovery tests wait for `is_fetching_admissions` | As strict: that is the moment at which recovery ended before. The manual of 0.4.2 names only `/ready`, which still waits for it. |
| The bench's backfill timeout | Stricter: it has a total limit again. |
| Hosted banks in the bench | The checks are the same. Only honest submissions are batched, so no workload has an invalid or repeated member in a batch. |
| The monitors and both history checkers | As strict for each member. The monitor also counts the votes behind each stored admission now. |

## Not checked

- More than ten validators, real TCP with delay, large proofs, holdouts and any target's figure.
- The fetcher's speed, forged id differences and a forged proof in an audit of payments, beyond reading the code.
- Validators that sign contradictions beyond the bench's liars, and power loss.
- Changes after 8af47b31, except in the runs with the fixes.
