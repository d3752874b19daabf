# The curator left rounds without a new holdout

**Found by** independent, model-run tests of the rewards, the clients and the operator's tools.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Every fifth round repeated the previous holdout. | The limit of four holdouts in progress counted the one that begins in the open round. | It counts only later ones. | `announces_a_fifth_holdout_in_the_round_in_which_the_first_begins` |
| It waited for ever behind a scheduled holdout that was never released. | No bank can submit on it, so none counted as active. | A benchmark that a quorum lacks counts as expired. | `replaces_a_scheduled_holdout_whose_rows_are_never_released` |
| After eight withdrawals it was silent for a day. | The ledger lists at most eight announcements of a key. | It reports an error with both remedies. | `reports_that_withdrawn_announcements_fill_the_queue` |
| Without `refused/`, one bad file blocked the intake. | Subdirectories were created only at a start. | They are created before each file. | `refuses_a_file_after_the_directory_of_refused_files_has_been_deleted` |
| With only announced files, it released none for a new bank, and said nothing. | Their cut-offs admit no active bank, and only a later release removes them from the queue. | It reports that it needs another file. | `reports_that_every_announced_holdout_precedes_the_active_banks` |
| If a holdout expires after one round, four of five rounds stayed unpaid after an outage. | A round without a benchmark counted as one that banks had left. | The last round with a benchmark decides. | `supplies_every_round_again_after_a_holdout_of_one_round_has_expired` |
| Under a new key it announced one file for ever. | It ignored the old key's entries of the queue. | It skips a digest that any key has announced. | `continues_under_a_new_key_while_the_ledger_lists_an_announcement_of_the_old_one` |

The test of `refused/` fails with its fix removed, and the others against the binary of 642c637.

**Cost.** One more read of a quorum in each round without an active bank.
