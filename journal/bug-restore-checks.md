# A restored chain could begin in the past, or without its benchmark

**Found by** an independent, model-run test of the operator's tools, and by reading.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `genesis restore` accepted a start time a year in the past, so validators had to finalize a year of empty rounds. | Only `genesis create` had the limit of a day. | Both use one check. |
| An export lacked the public benchmark of the restored chain's first round. | It had only the benchmarks of its own proofs. | It also has each released public benchmark of later rounds. `restore` warns of one that is missing. |
| After a scheduled holdout, a public entry thousands of rounds later satisfied the check for a benchmark. | The check asked only for a schedule that is not empty. | Without a curator, the first entry must begin by round 3, or come from `--change`. |

**Tests.** `a_restore_refuses_a_start_time_that_is_over_a_day_in_the_past` and `an_export_has_the_later_public_benchmarks_and_a_restore_needs_one_from_the_start` fail without the fixes.

**Cost.** An export grows by those benchmarks. A member can repeat a restore, to compare the hash, only until a day after its start time.
