# An isolated validator voted again when only its inbound links returned

**Found by** an independent, model-run test of the core with a history checker.

**Symptom.** After a partition of 5 s, a validator that no peer heard gave votes for another 2 s, instead of `no_quorum`. They were too few for a receipt.

**Cause.** The first message after a silence ended the suspicion by the heartbeat from before it. The next heartbeat began a new suspicion, and so a new grace period.

**Fix.** After a silence, only a new heartbeat shows that the peer hears this validator.

**Cost.** A peer that returns can stay suspected for one more heartbeat interval.

**Test.** `an_isolated_validator_still_refuses_when_only_its_inbound_links_return` got a vote without the fix.
