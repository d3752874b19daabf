# An independent trial of rules version 4

This is a model's review, not an outside audit. It wrote none of the changes. It read the changes to fault tests, checkers and CI since release 0.4.2, and ran
commit a416d923 through the command line, with `tests/harness`, on four shared cores. It found no wrong result and no lost data.

## Are the changed tests as strict as before?

| Change | Finding |
| --- | --- |
| The load generator's backfill timeout | A lost proof is still a violation. **The time limit is looser:** each step of progress restarts the 30 s, for at most one step per transaction and round, and there is no total limit. A slow backfill therefore passes. The manual promises no time for it. |
| The answer `false_evidence` | Stricter. The evidence is now verified, and false evidence from a correct validator is a violation. |
| Liars forge inclusion proofs instead of receipts | As strict. No response carries a receipt any more, and the forgeries cover another entry, an altered entry and false signatures. |
| `saturation.rs` | As strict. A renewal takes one of the client's four queue slots, so 40 of them still pause reading. Only the setup is repeated, before any assertion. |
| `results_cost_an_agent...` | The assertions are the same. The setup may take three times as long, so the test no longer notices slow registrations. |
| Three cases under rules version 2 expect a refusal instead of `unknown` | Correct for the supported validators. Only release 0.2 forwarded a request, and the client no longer sends its token. |
| `known_bugs` and `old_logs` on `tests/harness` | Stricter. An uncaught exception no longer passes for the expected bug, and a log without the planted proof is a harness failure. One script that needed peers of release 0.3 is gone. |
| A sender's weight in the checkers | As strict for the workloads' models. `zkpot-history` and the simulator call the product's `compute_weight`, so they cannot detect an error in it. The black-box checker allows the weight 4 for any larger model. |
| Withdrawals in the checkers | Both history checkers exclude a withdrawn holdout from the schedule. The Python one treats every withdrawal as effective, which can cause only a false alarm. |
| `.ci/runner` | It runs every check of the old script, and any new file in `.ci/checks`. On a copy with fake checks, a failed, killed or missing check and a failed lint step each gave status 1, as did a skipped check with `CI=true`. |

CI covers less in three places:

- `workloads.sh` passes if real TCP cannot run, also with `CI=true`. It only prints a line.
- `library-releases.sh` tests the newest libraries only with `--newest`.
- The live upgrade starts from 0.4.2, instead of 0.2 and 0.3. Stored fixtures cover the formats 1 to 4.

## Real processes

The trials had four validators, or five for the retirement, and the last row has its scripts' defaults. Every audit passed.

| Promise | Trial | Result |
| --- | --- | --- |
| Rule A8 | One bank sent six proofs of weight 2 and one of weight 1, and another 12 concurrent ones of weight 1. All validators were killed twice, single ones in between, and one lost its disk. Four runs. | The banks saved 4 and 8 submissions. In the two runs whose record was compared, it had every `saved` submission and no `refused` one. |
| A bank at its limit delays no record | It sent another proof 1.5 s before the deadline. | The round was decided 5 to 35 ms after the deadline in the three runs with a timeline. See below for the report. |
| Withdrawals | 13 holdouts: before the announcement, in rounds r + 1 to r + 3, from restored backups, with one validator down, and without a quorum. Three had the release and the withdrawal in one record. | None scored a round after the command had succeeded. The command failed for the four that did score, and without a quorum, where the curator then withdrew the holdout. A new state directory used none of three returned files. Exports passed the offline audit. |
| Rule V3 | A removed validator ran on its own disk, a backup and an empty disk, each beside a rebuilding validator. Its key was also used as a client's. | It stored no round after its last + 2, and every read was refused. **Release 0.4.2 passes this trial too,** so it does not confirm the fix for rebuilds. Only the scenario test in `zkpot-consensus` does. |
| Tables | Validators' and banks' files had a flipped bit, swapped points, half their length or another benchmark's content, were deleted, or had their path blocked by a file or directory. Each fault was applied while running and before a restart, for a network and a forest. | All 32 submissions of 16 rounds were saved and recorded. |
| Downloaded tables | With 4.35 million cells, all validators' files were altered, truncated, extended or deleted. | All 10 submissions were saved, in about the control's time. |
| Migration from 0.4.2 | `strace` injected SIGKILL at a chosen `mkdir`, `rename`, `link`, `symlink`, `unlink` or `fsync`: 36 runs for a lone bank, and 42 for a shared directory. | After the next command, every file had the content and the directory that it has without a kill. |
| Migration of encrypted models | 10 such runs on a shared directory. | No model was lost. Only submissions older than 16 rounds were deleted, as documented. |
| A migrated model still scores | Two banks registered with 0.4.2, deleted the model's file, and were killed three times in the migration. | Both were in the holdout's record. |
| All others | `check_promises.py --seed 1 --seconds 150` and `check_membership.py --seed 1 --steps 8` | No violation in 33,202 cases, with 53 of 53 planted ones detected; and no violation. |

## What failed

**Other processes can delay a restarted validator's report by a whole round.** In the trial of rule A8, the validators restarted up to a minute before the deadline.
The first guess was that the bank at its limit delayed the record. The timeline and `/proc/PID/task/*/schedstat` showed another cause: the second verification and
its keys need about 10 s of CPU after a start, on 60,000 rows of 6 features, and their threads have the nice values 15 and 19.

| Other load on the four cores | The last validator reported after |
| --- | --- |
| Builds and tests at nice 0, which left those threads 1 to 11% of a core | 26 s, 55 s and 55 s. The last two ended when the next round became final (rule P2). |
| Little | 31 ms |

Release 0.4.2 has the same nice values. It was not timed.

Two smaller faults remain:

- `prove` accepts a model over `max_verification_cost`, and only `submit` reports `too_large`. The code of 0.4.2 lacks that check too.
- A running validator does not replace deleted table files until it loads the benchmark again, so banks compute their own meanwhile.

## Not checked

- A retired validator that asks for later rounds on a peer link, and invalid proofs against a damaged table.
- The weights 3 and 4 on real processes, and forests of a weight above 1.
- Table directories without write permission or on a full disk, and power loss during the migration.
- Withdrawals with two curators, after `genesis restore`, under rules version 3, or beyond 256 digests.
- The scripts in `old_logs`, which were only read, and the changes to the load generator outside its checks and liars.
