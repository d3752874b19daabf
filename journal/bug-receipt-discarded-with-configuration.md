# A processor that could not store a configuration change discarded all later receipts

**Found by** an independent, model-run test of the banks' clients.

**Symptom.** With the agent's own volume full, no hosted bank stored a receipt after a change, although their volume had room.

**Cause.** A receipt was stored only after the configurations that verify it.

**Fix.** It is stored in any case. The validators can supply the configurations again, and each synchronization still reports the failed write.

**Test.** `a_receipt_is_stored_although_its_configuration_cannot_be`.

**Cost.** After a restart, such a receipt can be verified only once the change has been read again.
