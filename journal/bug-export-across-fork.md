# A resumed export mixed two histories

**Found by** an independent, model-run reading of the operator's tools, and reproduced with mock validators.

**How it showed.** An export was interrupted, and the members then abandoned its history. The second run succeeded, but its directory failed every audit.

**Cause.** A run kept each round whose file existed.

**Fix.** It keeps the rounds up to the first gap only if the last of them has the ledger's hash, and removes all others. That costs one read.

**Test.** `an_interrupted_export_keeps_no_round_of_an_abandoned_history` fails without the fix.
