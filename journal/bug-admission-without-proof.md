# A record listed a proof that no validator held

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Three of four validators lost their disks while banks submitted, and the operators recovered from the fourth. The open round then recorded, and once rewarded, a submission whose proof
nobody had. Every backfill stopped at that round, so nothing later was packed or pruned, and each audit was incomplete.

**Cause.** An admission certificate stands for q stored copies of the transaction, so a validator stored and acked it without the transaction. After the loss of the voters' disks the certificate
was still valid. The bank sent it again, and not the proof, which it had sent once. A survivor could also have the admission in its journal and the proof only in memory.

**Fix.** Rule S6. If a validator has recovered or lacked a quorum since a round opened, its manifest waits until each listed transaction is held, is in a peer's manifest, or is denied by a quorum.
It omits the denied ones. A certificate's voters and a quorum of deniers share f + 1 validators, so within the fault model nothing is omitted. The ids are fixed when sealing is due, so a bank cannot prolong the wait.
A restored or confirmed validator also acks no such transaction before it holds it, so the bank gets no receipt after the loss.

A denial is an empty reply to the backfill's request, so no message is new. A reply does not name its request. A peer has therefore denied an id only once its empty replies outnumber its requests without that id.

**Regressions.** An independent, model-run test of that rule lost receipts in two ways, and then stalled a round, each time after the loss of a quorum's disks.

| Case | Fix | Test |
| --- | --- | --- |
| The emptied validators were a quorum of deniers, and omitted 32 of 128 proofs that a survivor was still sending over a slow link. | Every member that the validator has heard must deny. It waits for a reachable one, and lists the id if that one becomes unreachable. | `emptied_validators_wait_for_a_slow_survivor_that_holds_the_transaction` |
| After one more restart they were no longer restored, acked a lost transaction, and then omitted it. | An id that was acked since the last interruption is listed. | `a_receipt_from_after_the_last_interruption_is_recorded` |
| With the first fix, a peer that sent heartbeats and no reply blocked the round. | That wait ends after S, and the id is listed. | `a_peer_that_denies_nothing_delays_a_round_with_a_lost_transaction_only_for_a_limited_time` |

The simulator's seed 7000359, with seven validators, then showed a cost within the fault model: a manifest waited for proofs until after T + S. The whole wait now ends S after the validator began to drain, which is T + S unless it started later.

An independent, model-run test of that bound found that it had already passed on a survivor if the emptied validators returned after T + S, so the survivor listed the lost proof at once.
The wait now lasts until S after the last moment at which the validator was recovering or had no quorum. Without an interruption after T, nothing changes.
`a_survivor_omits_a_lost_transaction_if_the_voters_return_after_the_settlement_interval` shows it.
The finder's script then still failed in one of five runs. By the code, the survivor listed the id as soon as a quorum had denied it, if another voter had not yet connected. It now waits for an unreachable
member too, within the same bound (`a_survivor_waits_for_the_denial_of_a_voter_that_returns_after_the_quorum`). That delays only a round with a transaction that a quorum lacks.

A model-run reading of the code found that a read which failed for lack of descriptors or memory, or timed out, gave an empty reply, and so denied a stored transaction. Such a request now gets no reply, and is repeated
after its timeout (`a_transient_failure_denies_no_transaction`, a unit test). It was not reproduced on real processes. A damaged transaction is still denied.
A final round still gets the empty reply, because silence there slowed a backfill beside a failing peer from 3 s to 15 s.

**Rejected.** An ack only with the transaction, in every round: a validator that was late would delay receipts without any fault. Omitting an id after a timeout: a slow network would lose receipts.

**Tests.** `scenarios/lost_proofs.rs`, and `a_late_reply_to_another_request_denies_nothing`.

**Cost.** After a restart of all validators, a manifest waits for the proofs that its validator lacks, which it then requests at once. A lost proof delays the record by one `retry_interval` for each peer, or a few times that.

**What remains.** A survivor that had sealed the round before the loss, or a validator of an earlier release, still lists the id. So does one that acked it after a plain restart, or whose peer stays down for S before it denies. No rule can take back a signed manifest, and the proof may be gone with a final record too.
`a_manifest_that_precedes_the_loss_lists_no_lost_transaction` is the expected failure.

**A void receipt cannot be avoided.** Once every copy of a proof is gone, a record either omits the transaction, which voids its receipt, or lists it, which stops backfill and audits and can reward a proof that nobody can check.
Only the bank can supply it again, and it is recorded if the bank does so in time. Acking only with the transaction would not help either, because the lost disks can be those of all ackers.
`a_receipt_survives_the_loss_of_all_its_voters_disks` is the expected failure. The acked ids are only in memory, so a restart after the ack has the same effect.

Emptying the validators in turn lost proofs too, until [readiness waited for them](bug-ready-before-open-proofs.md).

## An attempt for a manifest that precedes the loss

A signed manifest cannot be taken back, but a proposal needs only a quorum's. Two changes were built and run against the 226 scenarios.

| Change | Result |
| --- | --- |
| A peer's manifest no longer ends the wait of rule S6. | All scenarios pass, and the lost transaction is still recorded, because the survivor's manifest is in the proposal. |
| In addition, a proposer leaves out each manifest with a transaction that it does not hold. | The expected failure passes, and three other scenarios fail: one in which only other manifests list an admission, one with a peer that denies nothing, and one with a receipt from after the loss. |

Neither was kept. A proposer would have to leave a manifest out only after a quorum's denials, and include it again after a bounded wait, in competition with the view's timer. That was not built.
It would not cover a proof that is lost after its record is final, so backfill, packs and audits still need a way to pass a lost proof.
