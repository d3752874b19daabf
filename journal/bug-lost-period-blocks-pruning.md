# A lost period blocked the pruning of all later ones

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After a loss of shards beyond the margin, the rebuilt validators never pruned again.

**Cause.** Periods are pruned in order, and each had to be secured. A lost one never is.

**Fix.** A period that the backfill has skipped, and of which the validator holds no proof or holdout, needs no census. Pruning it deletes nothing that a shard could be made from.

**Test.** `a_rebuilt_validator_prunes_the_periods_after_one_that_is_lost`.

**Open.** An independent, model-run test of the fix found that a validator which holds some proofs of a lost period still prunes nothing after it. Those proofs may be the last copies, and the log is deleted only from its start,
so a fix must first move them elsewhere. Three small changes were considered, and none was built:

| Change | Why not |
| --- | --- |
| Prune a skipped period whatever the validator holds of it | It deletes last copies, from which a later backup of another validator could have completed the period. |
| Write shards of the held part | A manifest covers the whole period, and differing manifests secure nothing. |
| Move the held proofs into the pack or a new file | That is a new storage format, with its own reads, scrub and repair. |

The bug costs disk space and no data. An operator who gives those proofs up can start the validator on an empty directory, as the script's control does.
`tests/known_bugs/history/partly_held_lost_period_blocks_pruning.py` shows it.
