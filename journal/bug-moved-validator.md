# A submission kept waiting at a validator's old address

**Found by** an independent, model-run test of clients' histories under faults.

**Symptom.** After `replace_validator` with the same key, a submission that was sent 7 s before the deadline got `no_quorum`.

**Cause.** A new committee matched its members with the open connections by key alone.

**Fix.** A member whose `api_url` has changed gets a new connection.

**Tests.** `a_validator_whose_old_address_is_silent_is_contacted_at_its_new_one`.

**Cost.** None.
