# A waiting proposal overwrote its correction

**Found by** an independent, model-run test of earlier testers' leads. Two further ones found the wrong results of `--wait`.

**Symptom.** A mistaken reward pool waited for another change. Its correction got a quorum one round later and was `applied`, and the mistake applied after it.
`--wait` also reported `failed` for a proposal that applied in its expiry round, `unconfirmed` for one that was only queued, and `open` for one that its proposer had just retracted.

**Cause.** Waiting and new proposals were evaluated together, by hash. The commands inferred results from a missing status and from elapsed rounds, and ignored the open round.

**Fix.** From rules version 5 on, each waiting proposal has a queue index. Putting waiting ones first is not enough, because two of them would still apply by hash.
The commands also wait for a waiting proposal with a common target that could apply later, which covers version 4, and refuse while one awaits confirmations.
`--wait` reads `applied_proposal` of the headers, and counts confirmation rounds only while no change is pending. `propose` waits a round after the send log's retraction.

**Remaining.** Two proposals that get their quorums in one record apply in order of hash. Each command reports its true `activation_round`.

**Tests.** `from_version_5_on_waiting_proposals_apply_in_the_order_of_their_quorums`, `a_proposal_is_refused_while_an_unconfirmed_one_would_overwrite_it` and `a_proposal_in_the_round_of_its_retraction_is_opened_again`.
The commands also have `wait_reports_a_proposal_that_applies_in_its_last_round` and `under_version_4_a_correction_is_sent_only_after_a_waiting_proposal_has_applied`. No test covers the wrong `unconfirmed`, which takes over 30 s to show.
The second one failed at first: having waited, `propose` refused its own correction as `stale_configuration`, because it compared the setting with its value at the start. Only files are compared that way now.
