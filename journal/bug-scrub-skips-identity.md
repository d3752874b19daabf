# A scrub after a damaged file skipped the identity, and counted its finds late

**Found by** CI, where `finds_and_repairs_damage_that_nobody_reads` failed once. Running 24 copies on three cores repeated that in 2 of 48 runs.

**Symptom.** Two scrubs had ended and `zkpot_damaged_rounds` was 0, but the identity file or a benchmark was still damaged.

**Cause.** The scrub that a damaged state or benchmark starts did not include the check of the identity, the journal and the next benchmarks, which could follow a minute later.
A round that a scrub could not repair entered the gauge only at the next retry, up to 30 s later.

**Fix.** That scrub starts with the check, as one after a damaged round does. A scrub counts a round when it finds it.

**Tests.** `serves_the_state_of_each_period_and_derives_a_damaged_one_again` and `a_completed_scrub_has_counted_the_rounds_that_it_could_not_repair` each failed 5 of 5 runs without the fix. The test that failed in CI is unchanged.

**Cost.** Such a scrub reads up to five more benchmarks.
