# `member --wait` undid a later edit, and reported an applied freeze as skipped

**Found by** an independent, model-run review of the fix for [corrections in one round](bug-same-round-corrections.md), which had introduced both bugs. No release had them.

**Symptom.** A registrar repeated `replace-key --wait` for a key that was in effect. Later in that round the bank replaced the key as stolen. The registrar's command then reinstated it, and both reported `applied`.
`freeze --wait` reported `skipped` if the same record replaced the key, so a repetition would have frozen the new one.

**Cause.** `--wait` sent again for any bank without the requested result, but a record does not say whether another machine's edit came before the command or after it. The result of a freeze was read from the bank's final key.

**Fix.** The command sends nothing again, and reports `skipped`. A freeze is `applied` if its records have skipped no edit, and the command warns about each bank that is active nevertheless.

**Cost.** A correction of another machine's edit of the same round needs a second command.

**Tests.** `wait_reports_another_machines_edit_of_the_same_round_and_does_not_undo_it`, which replaces a test that demanded the second send, and `a_freeze_applies_although_its_round_replaces_the_key`.
The first form of the former passed without the fix, because its allowance for slow machines also accepted the second send.
