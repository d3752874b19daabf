# A submission's time showed the size of its forest

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** An agent's proof left 87 to 286 ms after the round's opening, by the secret number of trees and leaves. Python's calls differed
likewise.

**Cause.** The commitment was computed, and the model decoded, before each submission and outside the padded interval.

**Fix.** Commitments and decoded models are cached, and a call fills the cache before its first request. The agent decodes its file only
after a change.

**Tests.** `a_known_model_is_not_committed_again`, `a_submission_fills_the_cache_before_any_validator_answers` and
`selects_a_known_registered_model_without_decoding_its_copy`. The time itself has no test, because CI shares its cores.

**Cost.** Up to four more copies of models in memory. Comparing and copying a model still takes time in proportion to its size.

## The wait for the prover

**Found by** an independent, model-run reading of this fix.

**Symptom.** If two threads submitted through one `Bank`, the second model's delay started when the first forest's proof ended. Its arrival therefore showed that proof's duration.

**Fix.** The padded interval starts before the wait. A network that has waited is padded with the public size of the last forest before it.

**Test.** `a_proof_that_waits_for_a_forest_does_not_show_its_duration`, in virtual time.

**Cost.** Such a network is delayed like a forest. Proofs that together exceed the padded time double it, which shows as much as a slow machine does.

**The agent's own lock.** A repeated submission, or that of a replaced model, waited without padding for the proof of the next round. That proof no longer holds the agent's lock, so a stored submission is sent
at once, and a new proof has the padded wait. The test is `a_stored_submission_does_not_wait_for_the_proof_of_the_next_round`.
