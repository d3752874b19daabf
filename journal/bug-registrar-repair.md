# The repair of a registrar undid the wrong edits

**Found by** an independent, model-run test of the members and governance.

**Symptom.** `change undo-registrar` left a bank that had been handed to the registrar with the thief, and left the thief's key on a frozen bank. It gave a bank back a stolen key that the bank had replaced itself, and discarded a bank that the operators had added.

**Cause.** It subtracted two configurations, which loses the author of each edit.

**Fix.** `RegistrarHistory` walks the records, and keeps each bank as it would be without the suspect edits: those of the registrar, and of any key that is not the bank's in that history.
A changed field counts unless a suspect edit explains its value. That also covers a proposal that was opened before the first round, whose edits no walked record has.
Known trusted edits count even if they change nothing, such as a freeze of a frozen bank, or if the thief sets the same value. The repair needs no new rules:
banks that others have added leave the registrar while `discard_banks` applies.

**Remaining.** The registrar's legitimate edits cannot be told from the thief's, so a key that it had replaced after the first round returns. A bank that operators give it while the proposal is open is discarded if the proposal has `discard_banks`.
The expected-failure tests are `a_stolen_key_that_the_registrar_has_replaced_stays_inactive` and `a_bank_that_operators_add_while_the_repair_is_open_stays`.

**Cost.** Both commands download every record since `--since-round`.

**Tests.** All of `zkpot-governance/tests/registrar_repair.rs`, under rules versions 4 and 5. They now build their ledgers from records, because two configurations no longer suffice.
