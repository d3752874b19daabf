# A restart before a change took effect waited for the new validators

**Found by** an independent, model-run test of the core.

**Symptom.** In round r + 1, three of that round's four validators were connected, yet submissions were refused. One had restarted, and an added validator was paused.

**Cause.** Recovery needed a quorum of answers in both open rounds before the validator signed for either.

**Fix.** It ends for each round separately. What a validator may have forgotten about a round is known to any quorum of that round, so the other round's validators add nothing.
Answers that arrive later are not adopted for a round in which it already signs, because an old manifest would contradict its new acks.

**Cost.** None.

**Test.** `a_restart_before_a_change_takes_effect_needs_only_the_quorum_of_each_round`, which also checks that it does not sign for the second round early.
That test's script pauses the added validator before the change is submitted, which `change submit` now refuses. With the pause moved after the submission, it fails on release 0.3 and passes with the fix, as does its control.
`governance::a_restart_before_a_change_takes_effect_does_not_wait_for_the_added_validator` does that with real processes.
