# A correction in the round of its mistake was lost, and reported as applied

**Found by** an independent, model-run test of the members and governance.

**Symptom.** `member unfreeze --wait` in the round of the freeze sent nothing and reported `applied`. Of 12 corrected keys, all reported `applied`, and 7 lost to the mistaken key.
A large readmission stopped between one bank's edits, a plan of over 65,536 edits was refused, and `member restore` reported `applied` for a bank that it had removed.

**Cause.** A plan saw only final records, and a record applies transactions in order of id. The result was compared with the request only if the record had skipped an edit.

**Fix.** A bank that the send log shows as edited in the open round waits for the next one, and the other rows are sent at once. An identical edit, or a freeze before a replacement, defers nothing.
`--wait` always reads the open round's record, and derives the result from the members.
One bank's edits stay in one transaction. Preconditions in the edits were rejected, because a thief could then veto a repair by editing one bank in each round.

**Cost.** A correction takes one more round. `--wait` takes until the open round is final, also if nothing is sent. Without `--wait`, another machine's edit of the open round stays unseen.

**Tests.** `corrections_in_the_round_of_their_mistakes_apply` and `wait_reports_another_machines_edit_of_the_same_round_and_does_not_undo_it`. The other symptoms have
`a_readmission_that_exceeds_one_round_keeps_the_edits_of_each_bank_together`, `a_plan_can_have_more_edits_than_there_are_bank_ids` and `restore_names_a_bank_that_it_removes_because_its_key_is_claimed`.
