# The remedy for a fork stranded rounds that the survivor had not backfilled

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The only validator with the chosen history was still backfilling. After the manual's procedure, no validator completed its backfill, and the common rounds failed an audit.

**Cause.** The procedure moved the other validators' logs away. A backfill reads logs, and uses shards only for pruned periods, so the transactions were only in the `abandoned` directories.

**Fix.** The procedure first lets the survivor finish its backfill from one validator of the other history. With that step added, that test's scenario passed its audit. No program changed. `a_survivor_finishes_its_backfill_from_a_validator_of_the_abandoned_history` runs the procedure with the step.
Backfilling from shards was not built: it would not cover the rounds after the last complete period.

The procedure also omitted the clients' files that name the abandoned history, and that of a restore omitted `checkpoint`.
