# Pruning deleted the last intact copies while shards were damaged

**Found by** an earlier review, which recorded it as a limit. An independent, model-run test of disk faults then showed the loss on release 0.3.

**Symptom.** With one flipped bit in three of four shards, all validators pruned their intact logs, and the period could not be audited. With one damaged shard, `status`
promised to survive two faults, and two lost disks destroyed the proofs.

**Cause.** A shard is written a week before it is relied on, and an inventory lists every file without known damage. The deletion of a previous committee's shards had the same rule.

**Fix.** Before either deletion, a validator verifies its own shards. It then fetches, for every stripe, the pieces of as many members as secure a period, and checks them
against its own manifest. A validator checks each piece that it serves, so the holder of a damaged shard learns of it and writes it again.

| Option | Why not |
| --- | --- |
| Verifying only the own shard | The validator with the longest retention time would still delete the last whole copy on the word of the others. |
| A request that makes the holder verify its shard | Validators of release 0.3 could not answer it, and it would remain a claim. |

**Tests.** `the_last_whole_copy_is_deleted_only_after_damaged_shards_are_written_again` and `old_shards_are_deleted_only_after_damaged_new_ones_are_written_again`.

**Cost.** By calculation, each of 31 validators downloads and uploads 25/11 of a period before it deletes it: about 4 GB a day with 600 banks, at a quarter of
`uplink_mbit_s`. After an addition or a removal it does so for the whole history. Validators that claim shards without serving them now stop pruning, as they
already could by claiming none. So `workloads/pruning.toml` prunes only until its two liars begin.

**Not a bug.** A model's reading noted that a long read-back delays the validator's next census. Rule H6 takes a census between periods, and a pass starts no further period after 10 s.
The peers' censuses are answered by another thread meanwhile.
