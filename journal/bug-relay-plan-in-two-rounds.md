# One plan for two rounds disabled all relay timeouts

**Found by** an independent, model-run test of admission.

**Symptom.** A bank sent one batch and plan just before a deadline, and again for the next round. No validator timed out a relay from then on, so other banks never got `missing_proof` and lost rounds, and backfill stopped.

**Cause.** A relay id covers no round. Each round detected its own duplicates, but all rounds share the table of open relays. The second relay overwrote the first one's start time,
and the first then stayed at the head of the timeout queue, which returned early at every poll.

**Fix.** A plan that is being decoded is not started again for any round, so its members get `missing_proof`. Only the plan's own submitter can cause that.
The timeout loop removes the entry that it examines, and a result of the host counts only for the round that it names.
Keying the table by round and id was rejected: the assembler and the peers' pieces know only the id.

**Test.** `one_plan_for_two_rounds_disables_no_timeout` fails without the fix.

**Cost.** None.
