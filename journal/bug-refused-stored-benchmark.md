# Refusing a benchmark for one round hid it from all earlier rounds

**Found by** an independent, model-run test of storage on release 0.3.

**Symptom.** Operators scheduled an old public benchmark by digest after a change of the schema. Every validator then stopped serving it, so its earlier rounds could not be audited
or pruned. A validator also voted for a curator's release of such a digest, because it held the file.

**Cause.** The check of the schema marked the digest as missing, although the mismatch belongs to one entry of the schedule.

**Fix.** The validator keeps the expected schema of each entry. It refuses the proofs of that entry's rounds, and a curator's release. It serves the file, verifies the proofs of
other rounds with it, and fetches it if an earlier round needs it. There is no cost.

**Tests.** `scheduling_an_old_benchmark_under_a_newer_schema_refuses_only_that_round` and `a_curator_cannot_release_or_hide_a_stored_benchmark_of_another_schema`.
