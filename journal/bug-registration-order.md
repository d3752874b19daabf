# A registration did not stand after the clock was set back

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** Of two saved registrations in one round, the first stood.

**Cause.** The wall clock alone was the sequence number.

**Fix.** The number also exceeds those of the stored registrations.

**Tests.** `a_registration_follows_a_stored_one_from_a_clock_that_was_ahead`.

**Cost.** None. Registrations from different state directories are still ordered by their clocks.
