# `bootstrap_peers` overrode later changes

**Found by** two independent, model-run tests, of the core and of the operator's tools.

**Symptom.** A validator kept dialing the old address of a listed peer that had moved, so one crash stopped the ledger. A listed peer that had been removed kept receiving every record and proof.

**Cause.** The entries replaced the configuration's in every set of peers, as full peers, for the life of the process.

**Fix.** For a key that the ledger names, the entry is one more address. Any other key is dialed only during recovery, and its link carries only heartbeats and this validator's own requests for records and states.
Limiting the entries to recovery alone would have let a removed validator read the ledger at each restart.

**Cost.** None.

**Tests.** `a_bootstrap_peer_is_reached_at_the_address_of_a_later_change` and `a_bootstrap_peer_that_is_no_member_obtains_no_record`.
