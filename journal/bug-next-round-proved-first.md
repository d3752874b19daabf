# A restarted processor proved the next round before a large model's open one

**Found by** an independent, model-run test of hosted banks.

**Symptom.** 36 small models and a large one needed 11.3 s. With 14.4 s left, the large one lost the round.

**Cause.** The queue ordered proofs by class before round, so that a model which is too large for any round cannot keep the others from proving ahead.

**Fix.** The earliest round's proofs come first if their forecast fits before the deadline, or half of it while no such proof has been measured. That forecast is secret for a forest, so the delay that hides its size now counts the public bounds of all proofs of an earlier round, up to their deadline.

**Test.** `a_large_proof_that_can_end_in_time_precedes_smaller_ones_of_the_next_round`. The `hopeless` proof of the existing test needed 8 s of its 600 s, and now needs ten rounds.

**Cost.** Beside a large model that only just fits, small ones are proved in their own round instead of ahead.

**A failed attempt.** With half of every forecast, `warns_before_a_round_whose_proofs_it_cannot_finish` failed: a model that was known to be late kept a small one from being proved ahead.
