# Replacing all validators lost the unpruned history

**Found by** two independent, model-run tests of release 0.3, of storage and of the operator's tools.

**Symptom.** One change replaced all validators before anything was pruned. The old ones were stopped when the manual allowed it, with backfill at round 8 of 50.
The other proofs were gone, and `status` was healthy.

**Cause.** The `change` commands, `Keep running` and `status` looked only at pruned periods. Since a new validator adopts a state, a final round no longer shows that it has the earlier ones.

**Fix.** The commands require that f + 1 running, [connected](bug-partitioned-holder-in-change.md) validators with a complete backfill remain, so that a correct member has everything. If such a change is recorded anyway,
`Keep running` names every former validator that rule V3 or H9 keeps as a peer. Each validator reports its missing and damaged rounds, and `status` fails unless more than f have none.

The full margin of f + ⌈f/2⌉ spare copies was not required, because it would forbid replacing two of four validators. The removed ones are the spare copies until a quorum has the history.

**Tests.** `the_status_names_the_retired_validators_until_their_successor_has_the_unpruned_rounds`, `one_of_four_validators_can_neither_report_nor_hide_missing_rounds`, and the first
step of `pruned_rounds_pass_an_audit_after_lies_lost_disks_and_changes_of_the_committee`.

**Cost.** Rotating all validators' keys takes at least two changes.

**A second bypass stranded the shards.** Reading showed that a retired validator served only the members that its own ledger names. After two such changes, the new members could not fetch its shards.
Members now [introduce](bug-later-validator-is-refused.md) themselves to the retired validators of rule H9 too, and a validator answers the archive's requests of a configuration that was proven to it.
A retired validator thus learns the later configurations while it is needed. It must run this release. `a_retired_validator_serves_its_shards_to_a_member_that_joined_after_it_had_left` fails without the fix.

**Release 0.3 counted as complete.** Its status has no `missing_round_count`, so the commands now read its metric `zkpot_backfilled_round`.
`a_validator_of_release_0_3_is_no_holder_during_its_backfill` fails if the lag is ignored, but passed if the metric was never requested. `a_removal_counts_only_running_validators_whose_metric_shows_a_complete_backfill` fails in both cases.
