# A registrar's thief kept powers that the manual denied it

**Found by** independent, model-run tests of the members, and of the signatures' soundness.

| Symptom | Cause | Fix in rules version 5 |
| --- | --- | --- |
| The thief unfroze banks with recovery keys that it had set, and earned until the repair. | A frozen registrar did not affect recovery keys. | They lift no freeze meanwhile. |
| A registrar cancelled another party's reward by adding a bank to its group. | Any group was accepted. | The group must be new, or have a bank of that registrar. |
| A proposal to freeze and replace a key left the new key frozen. | The bank had installed it meanwhile, and a rotation to the same key lifted nothing. | The operators' rotation lifts a freeze of the same proposal. |
| Two recovery requests applied in one record. | The count rose only after all edits. | Only the first one rotates or sets a key. |
| An applied request applied again after its bank was discarded and added again. | The new id's count began at 0. | It begins at the highest count of a discarded bank. |

The record before the activation edits a configuration of version 5, but releases without that version still compute it. So these rules follow the record's round, not the edited configuration.

**Rejected.** Marking each recovery key with its author would spare only those of the genesis and the operators, and would change every bank's encoding. Barring recovery keys altogether would keep a bank from replacing a stolen key.

**Not fixed.** A registrar without a `group` can add a removed bank's key under a new name and without its group. Refusing that key gains nothing: a fresh key does the same, and the ledger cannot know who holds it. Only the registrar's `group` or `max_bank_count` bounds that today.
A default group for each registrar's new banks, or a list of its allowed groups, would bound it too, at the cost of operators' approvals. Neither was tried. The expected-failure test is `a_registrar_takes_no_key_out_of_its_group_under_a_new_name`.

**Cost.** While its registrar is frozen, a frozen bank earns nothing until the operators act. An addition with a group scans the banks once for each transaction and record.

**Tests.** `zkpot-ledger/tests/ledger/membership/version_5.rs`. Each runs under version 4 too, where it shows the old result.
