# Smaller wrong results of the members' commands and proposals

**Found by** independent, model-run tests of the members, of earlier testers' leads, and of the imports.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A proposal removed a bank that had its key first, and `change inspect` did not show it. | A round admits by members that are one record old. | `inspect` and `approve` list evictions, and the commands open no proposal that has one. | `inspect_names_an_evicted_bank_and_no_new_proposal_evicts_one` |
| A registrar blocked a new curator by giving its key to a bank. | Only claimants of banks' keys were evicted. | From rules version 5 on, those of curators' keys are too, and admission refuses an existing conflict. | `a_bank_that_claims_the_key_of_a_proposed_curator_is_evicted` |
| A registrar blocked another's repair with a look-alike of `#3`. | The check of similar names included discarded banks. | It skips them. | `a_look_alike_of_a_discarded_name_blocks_no_repair` |
| `member freeze --all` ended former banks' reads for good. | `freeze_banks` selected them too. | From version 5 on it only voids their last transactions. | `a_freeze_of_all_banks_leaves_the_reads_of_former_ones` |
| A freeze left the reads of a bank that had left before rules version 4. | That path ignored `is_frozen`. | It checks it. | `a_freeze_ends_the_reads_of_a_bank_that_left_without_a_departure` |
| Two spellings of a group took two paid positions. | The check saw only final records, and only registrars' commands had it. | It includes the send log, the genesis and operators' edits. | `two_commands_of_one_round_accept_no_second_spelling_of_a_group` |
| Names that a sort had moved above the header were skipped. | They counted as a title. | A file of one column has no title. | `names_the_cause_of_each_rejection` |
| A file of one column was split at a name's comma. | The first delimiter was assumed. | An unused one is preferred. | `reads_a_name_with_a_comma_from_a_file_of_one_column` |

**Cost.** A title above a lone `name` column is now an error. Two machines can still add two spellings in one round.
The expected-failure test is `two_machines_add_no_two_spellings_of_a_group_in_one_round`. The genesis and the operators' edits have `refuses_a_second_spelling_of_a_group_in_a_genesis_and_in_a_change`.
