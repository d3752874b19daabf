# Damage started no scrub of the shards

**Found by** an independent, model-run test of storage on release 0.3.

**Symptom.** Reads found a damaged pack and shard, but two other damaged shards counted towards the margin until the daily scrub.

**Cause.** Rounds and shards have separate scrubs, and only a timer started that of the shards. A failed read of a shard for a peer was ignored.

**Fix.** New damage of either kind starts both scrubs, and a damaged shard starts a census at once. A validator checks each piece that it serves.

**Tests.** `damage_starts_a_scrub_of_all_shards`, whose read may be repeated after its restart, and `the_first_read_of_a_round_with_a_damaged_own_shard_succeeds`.

**Cost.** One more read of all shards after damage, at 32 MiB/s.

**States and benchmarks.** A model-run test of this fix found that their damage was only counted. It now starts both scrubs, after any scrub of the rounds that is in progress.
`a_damaged_state_starts_a_scrub` shows it.
