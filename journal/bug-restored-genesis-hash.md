# The hash of a genesis restored with edits covered no bank

**Found by** two independent, model-run tests, of the members and of the operators' tools.

**Symptom.** A copy of the file from `genesis restore --change` with another key for a bank had the same hash. Validators paid that key, and the audit passed.
In rounds 1 and 2, clients waited for members that no validator served. Separately, a former bank could read as many rounds of the new chain as it had spent in the old one.

**Cause.** Applying the edits set `committee_round`, and the restore reset only `parent_hash`. `departure.last_round` was copied although rounds start at 1 again.

**Fix.** `into_restored_genesis` resets both fields. `derive_successor` names every field, and clears each departure.

Existing chains must keep their hash. But their chain id is a hash of all settings, the members included, and the configuration hash covers it. So their members can be verified:
`genesis show`, a validator's start and an audit recompute that id, and refuse a file that does not match. `genesis show` also tells the members to repeat it with a new release.

**Cost.** On such a chain, `genesis show` also refuses a checkpoint that has edited members and still has the configuration of round 1.

**Tests.** `the_hash_of_a_genesis_that_is_restored_with_edits_covers_the_banks`, `a_restored_genesis_of_release_0_5_runs_only_with_its_own_banks` and `a_former_member_has_no_round_of_the_restored_chain`.
