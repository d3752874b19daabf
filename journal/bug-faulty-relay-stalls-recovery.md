# A faulty relay could stall a recovery

**Found by** a model-run review of the code. A scenario reproduced it; the real programs cannot, because it needs a lying validator.

**Symptom.** While its link to one responder was down, a validator never finished its recovery.

**Cause.** The admissions of a relayed answer are fetched from its relay. A faulty peer kept sending copies of the answer, each of which made it the source again.

**Fix.** A relayed answer is accepted once for each request, and only from a relay that was asked after the one of the current answer. It has no cost.

**Test.** `a_faulty_relay_does_not_block_recovery_while_a_link_is_down`.

## Faulty peers could exhaust a correct relay's quota

**Found by** a model-run review of that fix, and shown by a scenario.

**Symptom.** Two faulty validators of seven kept asking a recovering one to relay their requests to a third. It never finished its recovery.

**Cause.** A responder charges a relayed request to the relay. Each peer could have 100 a second relayed, which is all that the relay may ask. The relay's own requests, also for records and admissions, were dropped.

**Fix.** A validator relays one request a second for each requester and responder. Ten faulty peers then use a tenth of its quota.

**Cost.** A requester that asks the same relay twice within a second waits for its next retry.

**Test.** `faulty_peers_cannot_exhaust_the_request_quota_of_their_relay`.
