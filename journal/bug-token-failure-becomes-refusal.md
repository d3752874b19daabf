# A token's brief failure became a final refusal

**Found by** an independent, model-run test of the bank's clients.

**Symptom.** A token failed for 1.5 s while an agent registered and submitted. The registration ended as `invalid_signature`, and was not sent again in its cut-off round.

**Cause.** A failed signature is an invalid one, and the key kept the error in one slot that the next check emptied. A concurrent operation took it, so the registration believed the validators' refusal.

**Fix.** No check removes the error. A transaction is checked by the value of its own signature, and each submission signs its requests through a `TrackedSigner`, which notes only its own failures.

**Test.** `each_failed_signature_is_reported_and_no_other`, which fails if a check removes the error. The race itself needs a slow token, and was checked only with the finder's script.

**Cost.** None.
