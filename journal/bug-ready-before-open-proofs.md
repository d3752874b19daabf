# A rebuilt validator was ready before it held the open round's proofs

**Found by** an independent, model-run test of sealing.

**Symptom.** Four validators were emptied in turn, each once all answered `/ready`. If that took at most 0.7 s, 32 of 64 saved submissions were gone.

**Cause.** Recovery obtains the admission certificates. The backfill fetches their transactions afterwards, and `/ready` did not wait for it.

**Fix.** At the end of recovery a validator lists the admitted transactions that it lacks, and `/ready` answers 503 until they are durable. The list is fixed then, so load cannot prolong the wait.
An id also leaves it if its round's record omits it, if a quorum lacks it (rule S6), or once the next round is final. From then on `backfilled_round` shows it, like all older history.
This applies to every start, because a rebuilt validator that restarts looks like any other. Consensus and the `availability` that clients read are unchanged, so the validator votes as early as before.

**Tests.** `a_rebuilt_validator_is_ready_only_once_it_holds_the_open_rounds_transactions`, `validators_that_are_emptied_in_turn_once_ready_keep_a_receipt`,
`a_rebuilt_validator_awaits_a_transaction_after_its_round_is_final` and `a_lost_transaction_does_not_delay_readiness_until_the_deadline`. Each fails if the status omits the wait.

**Cost.** `/ready` follows later, by a `retry_interval` and the time to fetch and verify the missed proofs. `zkpot status` and the metric `ready` do not include this wait.
