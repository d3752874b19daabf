# The repair of lost packs was quadratic in the ledger's age

**Found by** an independent, model-run test of storage on release 0.3.

**Symptom.** A validator without its packs restored 50 of 300 in 70 s, while an empty one needed 2 s.

**Cause.** A fetched record must have the hash that the own later records link to. For each period, the repair followed those links back from the first intact header, and discarded them.

**Fix.** It keeps the hash of the last record of each period that it passes, so it fetches each round at most three times. That costs 40 bytes of memory per period.

**Test.** `the_repair_of_all_packs_fetches_each_round_a_constant_number_of_times`.
