# `verify` used an outdated configuration

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** It accepted a proof on a replaced benchmark, and refused a new bank's saved submission.

**Cause.** It never synchronized.

**Fix.** It synchronizes. Without a quorum it still works, warns, and sets `is_configuration_confirmed` to false.

**Tests.** `verify_learns_the_configuration_of_a_new_bank`.

**Cost.** One synchronization.
