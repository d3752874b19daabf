# Damage to a curator's history weakened or stopped it

**Found by** independent, model-run tests of the curator. All four were [open](bug-inconsistent-curator-history.md), with expected failures.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After damage to a file of samples, edited copies of up to 32 earlier files were accepted. | A benchmark whose rows were known got no new sample, and nothing read it again. | The damage resets the scan. The index of row hashes gets a marker for each intact sample, so exactly the lost ones are written again. No file is accepted until the first scan has ended. |
| A damaged `history/schemas` stopped the start. | An empty list seemed to hide known rows. | The manifest counts the schemas, so an empty list already counts as damage, and the benchmarks are read again. |
| A damaged sample or fingerprint failed `curator check`. | Only the curator can write them again. | The command leaves the file out, and names it in a warning. The curator's own intake still fails until the repair. |
| `curator check` as root stopped the curator. | It wrote owner-only files as root. | Its thread takes the ids of the state directory's owner while it writes. Changing owners afterwards was rejected, because root would follow paths that this user controls. |

**Tests.** `a_damaged_sample_is_restored_when_its_benchmark_is_read_again`, `a_curator_starts_although_the_schemas_of_its_history_are_damaged` and `checks_a_file_although_a_fingerprint_or_a_sample_is_damaged` were the expected failures.
`an_edited_copy_of_a_released_file_is_refused_after_damage_to_its_sample` fails without the fix, and so did a test of `curator check` as root. The three tests `a_curator_runs_after_a_check_by_root_*` replace that one: with another benchmark, without the lock file, and before the first start.
Each then runs the curator as another user, which needs root.

**Cost.** Such damage repeats the download of the ledger's benchmarks, and on a restored chain it requires the exports again. A deleted file of samples is still not noticed.
