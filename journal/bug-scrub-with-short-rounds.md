# With rounds of 1 s, the scrub stayed paused

**Found by** an independent, model-run test of the validator's platform on release 0.3.

**Symptom.** No scrub ended in 45 s, with `scrub_interval_seconds = 5`.

**Cause.** Near a deadline the scrub slept for 1 s, and so woke near the next deadline.

**Fix.** It sleeps no longer than until the end of the deadline's margin. There is no cost.

**Test.** `a_pause_ends_between_the_margins_of_two_deadlines`.
