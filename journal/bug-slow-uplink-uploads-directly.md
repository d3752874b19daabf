# A bank with an unknown uplink uploaded directly where only a relay was in time

**Found by** a model-run trial at 0.5 Mbit/s, which lost 18 of 48 on-time submissions.

**Cause.** Without a measurement a bank assumes at least 20 Mbit/s, and 500 at a round trip of 10 ms. It chose the faster way at that rate, although the costs of an error differ: half a round trip for a needless relay, and the round for a slow upload.

**Fix.** It also relays if the uploads would not end within half of the submitter timeout after the deadline at 0.5 Mbit/s, or at a thousandth of the rate that the round trip suggests. A measured rate replaces that bound.
A [lasting notice](bug-notices-lapse.md) covers the shorter uploads.

**Test.** In `a_bank_without_measurements_does_not_risk_its_round_on_a_direct_upload` the receipt took 13.4 s without the fix, and about 2 s with it.
Two earlier versions of that test passed without the fix: on a link that is slow from the first byte, the handshakes lengthen the measured round trip, which already leads to a relay. The trial was not repeated.

**Cost.** With 31 validators and proofs of 12.5 KB, a bank that has not measured its uplink relays in the last 1.2 s.

**Still open.** Further from the deadline such a bank still uploads directly where a relay would be faster. `a_bank_without_measurements_relays_a_short_proof_on_a_very_slow_uplink` remains that expected failure.
