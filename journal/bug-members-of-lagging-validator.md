# Python took the members from one validator that was cut off

**Found by** an independent, model-run test of the banks' clients.

**Symptom.** Two rounds after an unfreeze, about a quarter of the calls of a long-lived `Bank` were refused with "key is frozen".

**Cause.** A probe on a stream has no last round, so any validator's members were accepted.

**Fix.** If those members are too old to determine the open round, the client asks a quorum for the last final round, and reads them again.

**Test.** `a_lagging_validator_does_not_decide_the_members`.

**Cost.** One quorum read for each such synchronization, and so in each one while the ledger is stalled.
