# A faulty relay could stall a recovery

**Found by** a model-run review of the code. A scenario reproduced it; the real programs cannot, because it needs a lying validator.

**Symptom.** While its link to one responder was down, a validator never finished its recovery.

**Cause.** The admissions of a relayed answer are fetched from its relay. A faulty peer kept sending copies of the answer, each of which made it the source again.

**Fix.** A relayed answer is accepted once for each request, and only from a relay that was asked after the one of the current answer. It has no cost.

**Test.** `a_faulty_relay_does_not_block_recovery_while_a_link_is_down`.
