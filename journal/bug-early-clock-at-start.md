# An early clock at a start disabled the rollback rules

**Found by** an independent, model-run test of clocks and platforms.

**Symptom.** Three of four validators started on empty directories, two of them with clocks a year behind. Once those were corrected, all three decided the old rounds again,
and a saved submission was gone. That test suspected the same for snapshots of whole disks, and a scenario confirmed it.

**Cause.** There were three.

1. One reading before the deadline of round 1 marked an empty directory as original, permanently.
2. Rule R9 counted any peer that was not recovering. A peer with an early clock computes no lag, so it was not recovering either. Validators whose clocks were corrected one after another released each other.
3. A correction of under 10 minutes never started R9's wait.

**Fix.** An empty validator whose clock is before the opening of round 1 is provisional. It is ready, so that operators can upload the benchmark, but it signs no claim and its directory stays marked as empty.
Each direct answer follows an `AnswerContext` with that flag and the responder's clock. A provisional answer counts only before round 1, and an answer counts as that of a running validator only if its time has reached the requester's start.
A jump makes the validator evaluate its start again. [The protocol](../docs/protocol.md#r-catch-up-and-recovery) has the rules.

**Why it is safe.** Each change only removes answers or adds a recovery, so no validator votes earlier than before.

| Rejected option | Reason |
| --- | --- |
| Wait for the clock to settle | It can be wrong for any time. |
| Return to restored after the jump, with no new message | The peers that are not corrected yet answer it, and have already released those with a right clock. |
| Stay empty until the first record | An old copy can supply that record. |
| Stay empty until the deadline of round 1 has passed | A restart of all validators across that deadline would need operators. |

**What remains.** A wrong clock that shows a time within round 1 gives the same directory as a launch followed by an outage. R9 still applies to it, as to a snapshot. A quorum whose clocks are all early serves its old prefix to readers until they are corrected. Validators of 0.3 have the old behaviour until they are upgraded.
`a_quorum_on_snapshots_with_unset_clocks_serves_no_old_round` is the expected failure for the old prefix.

**Cost.** Wire version 5. A launch needs f + 1 validators that run during round 1, not only before it. While any validator is down, one whose clock is ahead by d waits up to d after a start or a jump of over 10 minutes.

**Tests.** `empty_disks_that_start_with_unset_clocks_wait_once_those_are_corrected` and `snapshots_that_start_with_unset_clocks_wait_once_those_are_corrected` (scenarios),
`a_start_with_an_unset_clock_does_not_make_an_empty_directory_original` (node), and `a_quorum_that_starts_with_unset_clocks_waits_for_the_others` (simulator).
