# One operator vetoed every change of the validators

**Found by** an independent, model-run test of the members and governance.

**Symptom.** Four of five operators signed the removal of the fifth, and `change submit --wait` ended with `failed` in 4 of 4 attempts.

**Cause.** The copy with the lowest transaction id decided the only proposer, and that one's retraction dropped the proposal while it waited for confirmations. `change propose` also joined any equal proposal.

**Fix.** From rules version 5 on, every operator that sends a proposal is a proposer, and `change propose` sends it when it joins. A proposal with a quorum needs more than f retractions.
Ignoring those altogether was rejected: a mistaken change that validators do not confirm would stay armed for 30 days.
Under version 4, `change propose` does not join a proposal that removes or replaces its proposer. The race of the copies stays open there.

**Cost.** The state's open proposals get an optional extension. Taking back an approved proposal needs 11 of 31 operators.

**Tests.** `from_version_5_on_it_takes_more_than_f_operators_to_retract_a_proposal_with_a_quorum`, `a_proposal_stays_open_until_each_of_its_proposers_has_retracted_it`
and `an_operator_cannot_drop_its_own_removal_once_another_has_proposed_it`.
