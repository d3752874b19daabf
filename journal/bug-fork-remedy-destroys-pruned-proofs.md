# The remedy for a fork destroyed the pruned proofs

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After the manual's procedure for two records of one round, the proofs of the pruned common rounds were gone.

**Cause.** The validators of the abandoned history started on empty directories, although they held most shards of those rounds.

**Fix.** The procedure links their packs and shards into the new directories.

**Test.** `choosing_the_history_of_a_minority_keeps_the_pruned_proofs_of_the_common_rounds` runs the manual's commands. Without the one that links the files, it fails to read a pruned holdout.
