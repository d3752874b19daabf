# A curator reported errors while validators of release 0.2 ran beside newer ones

**Found by** independent, model-run tests of the operator's tools.

**How it showed.** During a rolling upgrade, it reported in some rounds that the benchmark of the feature schema was not available.

**Cause.** Release 0.2 lacks that route. The curator tolerated its `not_found` only if the client happened to select that answer as the cause of the failed read.

**Fix.** It skips the publication without an error if more than f validators answer `not_found`, because no quorum could accept the upload. A single such answer no longer skips it.

**Test.** `validators_of_release_0_2_cause_no_error_and_f_of_them_prevent_no_upload` fails without the new query. One upgrade of four real validators gave the error before the fix, and one after it gave none.

**Cost.** One more query to each validator after a failed read.
