# Commands panicked if standard error was on a full disk

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** `submit`, `model register` and the agent ended with status 101.

**Cause.** `eprintln!` panics if its write fails.

**Fix.** The command line's crate replaces that macro with one that ignores the failure.

**Tests.** `a_full_disk_under_standard_error_fails_no_command`.

**Cost.** None.
