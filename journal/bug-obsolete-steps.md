# Obsolete steps of the agent blocked the next ones

**Found by** an independent, model-run test of clients under clock faults, and one of hosted banks.

**Symptom.** An agent whose clock was an hour ahead for 2 s lost the round in which it was corrected. A model that was too slow and was replaced cost its successor two rounds.

**Cause.** No step was ever cancelled. One for a future round waited for a record while it held the lock of all submissions, and a proof of the replaced model ran until its deadline.

**Fix.** Steps follow the agent's inputs. Those of a round that has not opened are cancelled, and a cancelled send stays unanswered in the send log. After a change, a step selects its key and model again. If they differ, a proof for the next round is cancelled. In the open round the successor is proved beside it, and the first proof to end is sent.

**Rejected.** Cancelling at every change would restart a proof that a holdout still needs, and would lose the open round if the successor is the slower one.

**Tests.** `takes_part_in_the_round_in_which_its_clock_is_corrected`, and the two tests `a_replaced_models_proof_*`.

**Cost.** The downloads of two consecutive rounds can overlap.

**Failed attempts.** The first two versions of the clock's test passed without the fix, because they corrected the clock before any step had started.

**Two regressions,** found by an independent, model-run test. A proof that had started a round ahead was cancelled for a slower successor even once its round was open; it now races that successor too, which
`a_proof_that_started_ahead_is_sent_if_a_slow_model_replaces_it_in_the_open_round` tests. And a clock that was ahead for 2 s cancelled the open round's proof, so that limit is now a timeout on the monotonic clock. No test in the suites covers the second.
