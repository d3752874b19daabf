# A rebuilt validator was ready before it held the open round's proofs

**Found by** an independent, model-run test of sealing.

**Symptom.** Four validators were emptied in turn, each once all answered `/ready`. If that took at most 0.7 s, 32 of 64 saved submissions were gone.

**Cause.** Recovery obtains the admission certificates. The backfill fetches their transactions afterwards, and `/ready` did not wait for it.

**Fix.** At the end of recovery a validator lists the admitted transactions that it lacks, and `/ready` answers 503 until they are durable. The list is fixed then, so load cannot prolong the wait.
An id also leaves it if its round's record omits it, if it is lost by rule S6, or once the next round is final. From then on `backfilled_round` shows it, like all older history.
This applies to every start, because a rebuilt validator that restarts looks like any other. Consensus and the `availability` that clients read are unchanged, so the validator votes as early as before.

**Tests.** `a_rebuilt_validator_is_ready_only_once_it_holds_the_open_rounds_transactions`, `validators_that_are_emptied_in_turn_once_ready_keep_a_receipt`,
`a_rebuilt_validator_awaits_a_transaction_after_its_round_is_final` and `a_lost_transaction_does_not_delay_readiness_until_the_deadline`. Each fails if the status omits the wait.

**Cost.** `/ready` follows later, by a `retry_interval` and the time to fetch and verify the missed proofs. `zkpot status` and the metric `ready` do not include this wait.
If a proof is lost and a member that the validator has heard stays down, `/ready` waits until the next round is final.

**Open: an emptied quorum.** An independent, model-run test emptied and confirmed three of four validators at once, beside a survivor on a slow link. They were ready after 1 s, and rebuilding the survivor then lost 32 receipts.
One cause was that the denials of a quorum ended the wait. Every member that the validator has heard must now deny (`the_denials_of_an_emptied_quorum_do_not_make_it_ready_beside_a_slow_survivor`).
The other remains: the emptied quorum can recover without the survivor's answer, and then knows no admission. `an_emptied_quorum_that_recovers_without_the_survivor_waits_for_its_proofs` is the expected failure.
Also awaiting the admissions of the first 10 s still lost the receipts in four of five runs, and was undone. A fix must keep collecting recovery answers after the quorum, and cannot cover a survivor that is unreachable.
After such a disaster, keep every surviving directory until the open rounds are reported and backfilled.
