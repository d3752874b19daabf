# `ZkpotDamageFound` missed some damage

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** No alert fired for a damaged benchmark or state, or for damage that a start repaired after an outage of over an hour.

**Cause.** Those two kinds of file were repaired without counting a failed read. The rule used `increase`, which ignores the first sample of a series.

**Fix.** Both count in `zkpot_storage_read_errors_total`, and the rule also fires for a new series above zero. There is no cost.

**Tests.** `every_scheduled_public_benchmark_is_fetched_and_repaired_and_its_damage_is_counted`, `deleted_states_and_directories_are_restored_while_the_validator_runs`, and `deploy/prometheus/alerts-test.yml`.

**Damage that a replay skips.** A model-run test of this fix found no alert after the loss of the log and the index, if catch-up fetched the rounds before any read failed.
A start that skips damage now counts one read error. `recover_after_flip` in `storage::tests::forgery` checks the count.
