# A slow export omitted a stored holdout

**Found by** an independent, model-run test of the curator.

**How it showed.** Two of four validators had been rebuilt, and lacked a released holdout without a proof. At 12 KB/s an export succeeded without it, and passed its audit.

**Cause.** After f + 1 denials, the client takes a download that is still in progress for silence, and reports an absence.

**Fix.** The export's second request for a holdout asks for the manifest first. If f + 1 validators agree on it, a correct one stores the file, and the download in chunks continues whatever the others answer.
The public benchmarks of later rounds had the same mistake, and are now requested that way too. Faulty validators alone cannot confirm a manifest.

**Test.** `a_slow_export_has_a_holdout_that_more_than_f_validators_store` failed without the fix. No test covers the later public benchmarks on a slow link.

**Cost.** One query for the manifest of each holdout whose first download failed, and of each later public benchmark.

**What remains.** A slow download is still abandoned if at most f reachable validators store the file. The client cannot distinguish them from faulty validators that slowly send a file that was never uploaded.
Awaiting them was rejected on paper: one faulty validator could add the download's timeout of 300 s for each such holdout. Failing would let it prevent every export.
`a_slow_export_has_a_holdout_that_one_validator_stores` is the expected failure.
