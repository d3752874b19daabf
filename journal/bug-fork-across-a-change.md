# A fork that dropped a configuration change was not detected

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A quorum decided rounds again, one of which had added a bank. The validator that kept the original records raised no alert, and `zkpot status` was healthy.

**Cause.** Rule R10 looked only at the other history's next record, whose certificate names a configuration that the survivor lacks. It was discarded as invalid.

**Fix.** Such a record starts a binary search over that peer's records, with the existing requests. The first round that differs has the same configuration in both histories, so its certificate can be checked, by the validator and by `status`.
It also works if only the new history has a change.

**Cost.** A faulty peer can cause about log₂(rounds) reads for each search, within its limit of reads.

**Test.** `a_fork_is_detected_if_only_one_history_has_a_configuration_change`.
