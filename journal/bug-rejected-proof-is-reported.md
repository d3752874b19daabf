# A validator reported the reward of a proof that it had rejected

**Found by** an independent, model-run test of the proof path, with more than f faulty validators.

**Symptom.** A validator answered `invalid_proof`, then acknowledged the admission, and reported the reward once the next round was final.

**Cause.** Rule P2 was checked only when a verdict arrived after the admission. The invalid proof was also dropped when the validator did stop.

**Fix.** An admission or a record that names a transaction with an invalid verdict stops reporting too, and the proof is stored as evidence.

**Cost.** Each open round keeps up to 16 MiB of rejected proofs in memory. Beyond that the validator still stops, but holds the proof only if a peer supplies it.
A verdict is not stored, so after a restart before the admission the stop also needs the proof from a peer.

**Test.** `a_validator_stops_reporting_and_keeps_a_proof_that_it_rejected_before_its_admission`.
