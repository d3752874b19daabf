# A slow export omitted a stored holdout

**Found by** an independent, model-run test of the curator.

**How it showed.** Two of four validators had been rebuilt, and lacked a released holdout without a proof. At 12 KB/s an export succeeded without it, and passed its audit.

**Cause.** After f + 1 denials, the client takes a download that is still in progress for silence, and reports an absence.

**Fix.** The export's second request for a holdout asks for the manifest first. If f + 1 validators agree on it, a correct one stores the file, and the download in chunks continues whatever the others answer.
The public benchmarks of later rounds had the same mistake, and are now requested that way too. Faulty validators alone cannot confirm a manifest.

**Test.** `a_slow_export_has_a_holdout_that_more_than_f_validators_store` failed without the fix. No test covers the later public benchmarks on a slow link.

**Cost.** One query for the manifest of each holdout whose first download failed, and of each later public benchmark.

**At most f holders.** A slow download was still abandoned then, because the client cannot distinguish such holders from faulty validators that slowly send a file that was never uploaded. Awaiting them had been rejected on paper,
since one faulty validator could add the download's timeout of 300 s for each such holdout. The export now awaits each validator that claims the file, and no longer asks one that has failed once, so each costs about one timeout in all.

A holdout with a recorded release is known to have existed. For it every validator is asked, and the export fails without it unless `--allow-lost-holdouts` is passed. A faulty validator cannot cause that failure while a correct one has the file.
`a_slow_export_has_a_holdout_that_one_validator_stores` failed before, and `an_export_requires_a_holdout_with_a_recorded_release_and_no_other` covers the error.
