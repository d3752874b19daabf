# Empty validators refused a survivor that had joined after the genesis

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Three of four validators lost their disks and confirmed the right round. They stayed at round 0 while the survivor ran, and `/ready` suggested `--last-round 0`, which would have replaced the ledger.

**Cause.** An empty validator knows only the genesis, so it refused the survivor's key and never dialed it.

**Fix.** Rule V5. A validator whose peer does not dial it sends that peer the next change of the validator set, with its certificate and the operators' approvals, on a separate connection.
The recipient verifies it as it does for a state (R11), and dials the resulting validators. It adopts no record that way, and counts answers as before.
`/ready` no longer suggests a confirmation while a known round is missing. It names round 0 only if no peer announces a record, and only for a ledger that never had one.

Documenting `bootstrap_peers` for this case was rejected: the procedure would fail silently for whoever omits the step.

**Cost.** While a validator has no quorum, a stranger can make it complete a TLS handshake, learn the activation round of its newest configuration, and have up to 8 MiB verified.
All strangers share 32 MiB and one thread. A peer that is down costs one more connection attempt every 2 s.

**Test.** `confirmed_validators_obtain_the_ledger_from_one_that_joined_after_the_genesis`.
