# Pruning deleted a holdout that other rounds used as a public benchmark

**Found by** an independent, model-run test of storage on release 0.3.

**Symptom.** A released holdout was scheduled by digest as the public benchmark of later rounds. All validators deleted its file with the holdout's period. Those rounds stayed damaged,
an empty validator never finished its backfill, and pruning stopped everywhere.

**Cause.** Pruning kept a holdout only for later rounds that used it as a holdout. No shard of a later period has a public benchmark, and nothing decoded one from an earlier period.

**Fix.** Pruning keeps every digest that any configuration has scheduled as a public benchmark, before or after the holdout. The scrub and the writer of a shard decode a missing
benchmark from the period in which it was a holdout, which also repairs the directories that release 0.3 has pruned.

**Test.** `a_holdout_that_a_later_round_uses_as_its_public_benchmark_is_kept`.

**Cost.** Such a file stays whole. A pruning reads all stored configurations.
