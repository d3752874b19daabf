# No scrub read a holdout without a proof

**Found by** an independent, model-run test of the operator's tools, and by one of recovery.

**How it showed.** One byte of such a holdout was damaged at one validator after another. The scrubs repaired none of the four copies and counted no error, and the holdout was lost.
A damaged table file of the open round's benchmark was likewise served for ever.

**Cause.** The scrub reached benchmarks only through records with a proof. For the others, and for tables, only the file's existence was checked.

**Fix.** Each scrub also lists `benchmarks/` and reads every file in random order, one for each round that it reads. Deriving the list from records was rejected, because no record names a schema's published benchmark.
The minutely check of the open rounds' data compares their table files with the tables in memory.

**Tests.** `the_scrub_repairs_a_past_holdout_without_a_proof` and `a_damaged_table_of_an_open_round_is_written_again` fail without the fix.

**Cost.** A scrub reads those files too, within its 8 MiB/s. The check reads up to 18 table files of at most 4 MiB.
Compressed files are still not checked. Their readers verify the digest, and they are made again at each start.
