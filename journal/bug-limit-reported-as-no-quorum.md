# A bank over its limit was told `no_quorum`

**Found by** a review of direct admission.

**Symptom.** While exactly a quorum was up and one validator of it answered `submission_limit`, the bank reported `no_quorum`.

**Cause.** A final refusal needs f + 1 validators, because a faulty one can invent it.

**Fix.** One such answer is enough if the state directory has over eight transactions of that kind and sender in the round, which confirms it. The bank still retries first, because other validators may return.

**Test.** `one_refusal_in_an_exact_quorum_shows_the_limit_to_a_bank_that_has_exceeded_it`.

**Cost.** None. A bank that has used several state directories cannot tell the answer from a lie, and still reports `no_quorum`.
`one_refusal_in_an_exact_quorum_shows_the_limit_in_another_state_directory` is the expected failure.
