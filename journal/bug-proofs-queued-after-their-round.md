# Proofs stayed queued after their round

**Found by** an independent, model-run reading of the validator.

**Symptom.** None was observed. A demoted proof that its final round lacks was still verified, and no longer counted toward `max_pending_proof_bytes`. A flood above the rate of verification could grow that queue in every round.

**Cause.** The replica forgets such a job, but the host only moved it to the background.

**Fix.** The host discards a queued job whose verdict the replica no longer needs.

**Test.** `discards_a_proof_of_any_priority` covers the queue.
