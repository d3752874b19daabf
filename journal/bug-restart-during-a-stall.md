# A short restart during a long stall counts as a long outage

**Found by** an independent, model-run test of the core.

**Symptom.** Two of four validators were down for 11 minutes. A third restarted for a second, and one of the two returned. The connected quorum stayed `recovering`.

**Cause.** The lag counts from the stalled round's deadline, also for a validator that had run throughout.

**Status.** Open. The quorum continues once all validators answer, or with `zkpot validator confirm`.

**Failed fix.** A validator stored the time every 10 s of a stall, and counted its lag from the last such time. That [lost reported rounds](bug-snapshots-from-a-stall.md), and was undone.

**Why no fix keeps rule R9's guarantee.** Take validators A to D, and a stall of over 10 minutes in which A and B run and hear nothing from C and D.

1. C and D are down. B restarts, and C returns.
2. C and D are only cut off, and C's disk was snapshotted when the stall began. B's disk is snapshotted, and B loses its link to A, reaches C and D, and reports the round with them.
   Then B and C start on their snapshots, and D is down.

A, B and C have the same disks, clocks and messages in both executions, so a rule that continues in the first decides a reported round again in the second. Rule R9 waits in both.
This also rules out shortening the lag only if a peer that kept running answers, because A is such a peer.

A second model-run review checked this argument, and two more designs:

| Design | Why it fails |
| --- | --- |
| B signs a farewell at a clean stop, which A keeps | B's disk can be snapshotted after that stop. B then starts cut off from A, and the second execution continues as above. |
| A marker in memory, outside the data directory, holds the log's length | It would expose a rollback of the file system, but a reboot or a new container loses it. It also misses a run of the same directory on another machine. |

The same two executions, without the restart of B, show why a bare quorum waits after any outage of over 10 minutes in which at most f kept running.

**Test.** `a_restart_during_a_long_stall_is_a_short_outage` is expected to fail.
So is `a_quorum_on_its_original_disks_continues_after_a_long_outage`, without a restart during the stall.
