# A registration did not stand after the clock was set back

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** Of two saved registrations in one round, the first stood.

**Cause.** The wall clock alone was the sequence number.

**Fix.** The number also exceeds those of the stored registrations.

**Tests.** `a_registration_follows_a_stored_one_from_a_clock_that_was_ahead`.

**Cost.** None. Registrations from different state directories are still ordered by their clocks.
`a_registration_follows_one_of_another_state_directory_whose_clock_was_ahead` is the expected failure.

**A regression.** The first fix counted every stored registration. An independent, model-run test found that one that was refused, with a
clock a day ahead, then let this directory's registrations beat later ones from another for a day. Now only those count that may be recorded,
up to the next round. The test is `a_registration_that_cannot_compete_does_not_raise_the_sequence_number`.

**Since then** an agent, and Python's waiting `submit`, [notice](bug-replaced-registration.md) that their registration does not stand, and repeat it in a later round, which takes precedence.
A single `model register` still cannot know: the other registration is in no record yet, and no answer to a vote request names its number.
