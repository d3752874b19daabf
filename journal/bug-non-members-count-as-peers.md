# Removed validators counted as peers

**Found by** two independent, model-run tests, of the core and of the operator's tools.

**Symptom.** `ZkpotQuorumLost` stayed silent without a quorum. Removed validators also stayed in `/v1/status` as unreachable peers without a name.

**Cause.** `reachable_peers` counted retired validators. The replica also tracks the sender of any message, including one that was queued when its link ended.

**Fix.** The gauge counts the validators of the configuration that `quorum_size` refers to. The published status lists only peers that have a link. It has no cost.

**Tests.** `a_removed_validator_does_not_count_as_a_reachable_peer` and `a_bootstrap_peer_that_is_no_member_obtains_no_record`.
