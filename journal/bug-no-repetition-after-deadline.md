# An on-time request was not repeated after `no_quorum`

**Found by** an independent, model-run test of admission.

**Symptom.** With one of four validators down and one paused across the deadline, the two others answered `no_quorum`. The bank never asked them again after the deadline, and lost the round.

**Cause.** The submitter guessed at which validators its request had an arrival, and assumed one only after `overloaded`. A validator records it before every temporary refusal.

**Fix.** A submission that started before the deadline repeats every temporary refusal, until the validator answers `late`.

**Test.** `a_temporary_refusal_of_an_on_time_request_is_repeated_after_the_deadline` fails without the fix.

**Cost.** While a quorum answers only with temporary refusals, an agent reports the refusal at the end of the settlement interval instead of 2 s after the deadline.
