# The repair of a registrar trusted edits that its thief had caused

**Found by** an independent, model-run review of the [repair by records](bug-registrar-repair.md), which had introduced these bugs. No release had them.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The thief kept a bank, and earned with it after the repair. | The key of a bank that it had added sent the same rotation as the registrar's. The record skipped that edit, but it counted as trusted. | An edit is trusted only if its sender's role controls the bank. | `a_skipped_edit_of_another_banks_key_makes_no_edit_of_the_thief_trusted` |
| A bank stayed removed, without a warning. | The thief had given it the key of an open proposal, which evicted it. No transaction has an eviction, so it counted as the operators' edit. | The eviction of a key that only suspect edits had set is suspect. | `a_bank_that_a_proposal_evicts_for_the_thiefs_claim_gets_its_keys_back` |
| The repair lifted a bank's own freeze. | It assumed that every trusted rotation lifts one, also a rotation to the same key. | Such a rotation keeps an earlier freeze. | `a_freeze_that_outlasts_a_rotation_to_the_same_key_stays` |
| `member restore` could undo nothing. This was found by reading. | It trusted the present key if the registrar was appointed after `--since-round`. | It trusts that key only once the registrar has had another. | `the_first_key_of_a_registrar_is_suspect_although_it_is_newer_than_the_history` |

The review also found two cases that the rewritten tests had lost. They are back: a thief's recovery key that first rotates after the proposal, and the absence of a warning for a claimed key.
