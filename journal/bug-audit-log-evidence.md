# Audits ignored and erased the hashes of earlier audits

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** An audit of an overlapping range passed a second history, and replaced the hash in `audits.zka`. An audit that was refused for
a checkpoint emptied that file. A true `--trusted-record HASH` from before an export's state gave `failed`.

**Cause.** Only the round before the range was compared, and the file was treated as a cache of one genesis. A hash that was not found
counted as a contradiction.

**Fix.** Every replayed round is compared, and so is the nearest stored hash on each side of the range if the source has its round. No hash
is replaced, another genesis gets its own file, and a damaged file makes the audit `incomplete`. So does a hash that an export with a state
lacks.

**Tests.** `a_passed_audit_exposes_a_rewritten_history_in_any_range`, `a_checkpoint_or_another_genesis_erases_no_passed_audit` and
`a_trusted_hash_before_the_state_of_an_export_is_incomplete`. The last assertion of
`an_interrupted_audit_resumes_with_the_same_totals_and_only_once` required the rewritten history to pass, and now requires it to fail.

**Cost.** A network audit may download the headers back to the previous audit's end, once.
