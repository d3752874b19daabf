# A renamed hosted bank was a duplicate of its former name

**Found by** an independent, model-run test of hosted banks.

**Symptom.** Four banks got new encrypted keys, and were renamed 1 s later. They lost every later round, because their keys were "already in use" for subdirectories that no longer existed.

**Cause.** The watcher's key derivation outlasted its bank, and then claimed the key under the former name.

**Fix.** A bank that has released its keys claims none. Both happen under one lock.

**Test.** `a_key_that_is_read_after_its_bank_has_ended_stays_available`.

**Cost.** None.
