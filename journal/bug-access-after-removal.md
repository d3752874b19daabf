# Removed keys kept reading the ledger

**Found by** two independent, model-run tests: of the operator's tools, and of the validator's API.

**Symptom.** A removed curator that had once supplied a scheduled holdout read records and its successor's holdouts for good. A removed bank read the rounds after its last one
through requests with `wait_ms` that it had sent as a member.

**Cause.** The curator of every entry of the schedule counted as a member, and the last entry stays there after rolling holdouts have replaced it. Membership was checked only before a wait.

**Fix.** The curator of a scheduled holdout counts only while that holdout is pending or in force. A request for a round after the first open one is checked again after its wait,
in the extractor that all such routes share.

**Tests.** `the_curator_of_a_scheduled_holdout_loses_its_access_once_that_is_replaced` and `a_removed_banks_long_polls_return_no_record_after_its_last_round`.

**Cost.** A curator whose only role was a past scheduled holdout must be added as an auditor to keep reading.

**Regression.** A second model-run test found that the first fix counted the removed curator of a rolling holdout as a member while that holdout was in force. Only entries of the schedule count now.
The end of `votes_for_the_release_of_a_rolling_holdout_only_once_it_holds_the_rows` shows it.
