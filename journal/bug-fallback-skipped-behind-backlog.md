# A backlog cancelled the fallback of a failed relay

**Found by** a model-run review of the documented limits.

**Symptom.** With a settlement interval of 6 s, two relays failed together. The first fell back to uploads, and the second ended with `no_quorum`, although there was time for both.

**Cause.** The submitter checked the uplink's backlog once, and dropped the fallback if that exceeded 0.5 s.

**Fix.** It checks again when the backlog should have fallen to 0.5 s, until the settlement interval ends.

**Test.** `a_fallback_that_meets_a_backlog_follows_it` fails without the fix.

**Cost.** An upload may start too late to help. The guarantee keeps its condition, because an uplink without room for the uploads cannot deliver them.
