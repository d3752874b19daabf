# Rule S6 omitted an acked transaction within the fault model

**Found by** the simulator, in 2 of 200,000 new seeds. In each, a correct validator signed a manifest without a transaction that it had acked. The monitor stops there, and neither case was reproduced on processes.

| Seed, with 4 validators | Cause | Fix |
| --- | --- | --- |
| 41010348 | After a failed verification, a request named one id twice. It counted as two requests, which implied a denial although the peer had not replied. | A request counts once for each id. |
| 41086500 | The peers had the round's record, and had deleted the transactions that it omits. Their empty replies counted as denials. The record was already decided, so no receipt was at risk. | A peer that announces the round as final is not counted as lacking. |

Both are in release 0.4.1. The first needs a validator that lacks the proof, has a failing verifier and was interrupted, so that it counts as one more fault. Together with f Byzantine validators, that could have voided a receipt.

**Tests.** `a_request_that_repeats_an_id_is_no_denial`, and `rule_s6_omits_no_acked_transaction_within_the_fault_model`, whose two seeds failed before the fix.

**Cost.** After the loss of a quorum's disks, a faulty peer that announces the round as final makes a survivor list a lost proof, as one that stays silent already did.

**What remains.** A reply can overtake the heartbeat that announces the record. If that happens at every peer, the manifest still omits the id, which cannot change the decided record.
