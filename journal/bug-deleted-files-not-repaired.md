# Deleted states and subdirectories were not repaired while the validator ran

**Found by** an independent, model-run test of storage on release 0.3.

**Symptom.** A deleted file of `states/` stayed missing. Without `states/` or `benchmarks/staging`, the validator stored no further state or benchmark, and pruning stopped.

**Cause.** A missing state counted as not derived yet, no scrub read the states, and only a start created the directories.

**Fix.** A missing state of a round that has been derived is damage, and the scrub reads every state. Each write creates its directory first.

**Tests.** `deleted_states_and_directories_are_restored_while_the_validator_runs` and `a_deleted_benchmark_directory_is_restored_with_its_index_of_schemas`.

**Cost.** A scrub reads one more file per period.

**The log's directory.** A model-run test of this fix found that deleting `log/` still stopped the validator. Creating a segment now creates that directory too.
`restores_its_length_after_the_deletion_of_its_directory` shows it.
