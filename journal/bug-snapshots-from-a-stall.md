# Snapshots from a stall decided reported rounds again

**Found by** an independent, model-run test of the recovery fixes. No release had the bug.

**Symptom.** Three of four disks were snapshotted 11 minutes into a stall. After the ledger had continued, the three started on those snapshots while the fourth was down.
They waited only for the snapshots' age, and a saved submission was gone. Release 0.3 waits for the fourth.

**Cause.** An attempt to fix [a restart during a stall](bug-restart-during-a-stall.md) counted the lag from a time that the validator had stored during the stall.

**Fix.** That attempt is undone, with its journal entry `ActiveTime`.

**Why it is safe.** The lag is again release 0.3's: the time from the deadline of the first open round to the start. A forgotten round has that deadline or a later one,
so the timeout of rule R9 releases nobody who starts over 10 minutes after a forgotten deadline.

**Cost.** A restart during a long stall counts as a long outage, as in release 0.3.

**Test.** `recent_snapshots_from_a_long_stall_wait_for_the_last_validator`.
