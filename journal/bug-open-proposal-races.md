# Members and operators defeated a proposal while it was open

**Found by** an independent, model-run review of rules version 5. Release 0.5.0 has the last two bugs too.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A proposal reactivated a key that the bank had installed itself, and then frozen as stolen. | The first form of version 5 let the operators' rotation to the same key lift any freeze. | It lifts only a freeze of the same proposal. | `the_operators_rotation_to_the_same_key_lifts_no_freeze_of_the_bank` |
| A registrar took a group's paid position while `set_group` collected approvals. | The group was still new. | From version 5 on, a record skips an addition to a new group that an open proposal assigns. | `a_registrar_adds_no_bank_to_a_group_that_only_an_open_proposal_names` |
| An operator defeated its removal with an equal proposal that expired after four rounds. | `change propose` joined it whatever its expiry. | It joins another's proposal only with half of the requested rounds left, or with more than f approvals and more than one. | `propose_joins_no_proposal_that_one_operator_lets_expire_early` |

**Remaining.** A registrar that learns a group's name before the ledger does, as from a change file, can still be its first member.

**Cost.** A record with a registrar's addition to a group decodes the open proposals once. One operator's proposal can keep registrars from creating a group with a name that it lists.
