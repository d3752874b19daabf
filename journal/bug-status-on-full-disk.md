# `status` gave no report on a full disk

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With a full state directory and a configuration change that it had not stored, `zkpot status` printed only the write error. The shipped file puts that directory on the validator's disk.

**Cause.** Every command that reads the ledger treated the failure to store the changes as fatal, although it had verified them.

**Fix.** Those commands warn and continue. One that must write still fails at its own file.

**Test.** `reports_although_a_configuration_change_cannot_be_stored` fails without the fix.
