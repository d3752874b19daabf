# A restart reset the limit of transactions per sender

**Found by** an independent, model-run test of the core.

**Symptom.** After a rolling restart, 16 submissions of one bank were saved in one round.

**Cause.** A start restored the stored ids, but not their senders.

**Fix.** The admissions in the journal count at once. The headers of the other stored transactions are read while the validator recovers. A transaction that already counts can be sent again.

**Cost.** One more read of each stored transaction without an admission, at a start.

**Test.** `a_restart_keeps_the_limit_of_a_bank`.
