# A rolling rebuild loses a holdout without a proof

**Found by** an independent, model-run test of the operator's tools. It is not fixed.

**How it showed.** A bank downloaded a holdout that no proof was about. Each validator was then rebuilt on an empty directory. A curator with new directories accepted the same rows, and they paid a reward.

**Cause.** A backfill fetches only the benchmarks that proofs need. The curator takes an absence for a holdout that was never uploaded.

**Options.** Both were rejected by reading, and neither was built.

- A rebuilt validator could fetch every digest that a record lists. But peers do not answer a query for a file that they lack, so it would ask for ever for each holdout that was never uploaded, and could not tell when it is complete.
  That needs a new peer message, and pruned rounds have no backfill.
- The curator could stop at each absent holdout. Withdrawn and expired announcements are absent too, so every new state directory would need `--compare-from-round`, which skips more known rows.

A curator that keeps its state directory has the rows. So does an export from before the rebuild.

**Test.** `tests/known_bugs/models/rebuild_forgets_holdout_without_proof.py` is the expected failure.
