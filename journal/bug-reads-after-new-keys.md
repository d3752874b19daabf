# After new keys, a distant processor's banks lost holdout round after holdout round

**Found by** an independent, model-run test of a processor at 250 ms from its validators.

**Symptom.** With 58 banks in rounds of 7 s, which is the ratio of 5,000 in 600 s, 14 to 20 lost every round after a routine replacement of their keys. With a new holdout in each round, all did.

**Cause.** A registration under an earlier key was not trusted, so each bank asked which model the holdout admits, one bank at a time and without a deadline. A read that got its turn was for a final round, and its step held the lock that the open round's step needed. So the backlog sustained itself.

**Fix.** A hosted bank submits the model of its stored registration under any key, and reads only after a refusal. Eight reads run at a time. A bank without a stored registration waits an eighth of the remaining time, and then submits its present model. A step's reads end when its round closes, and the lock is gone.

**Rejected.** A route for all banks' commitments would need a fallback for validators of 0.5. The state before the round needs up to a period of records.

**Test.** `a_hosted_bank_with_a_new_key_submits_its_registered_model_without_a_read`.

**Cost.** After a thief's registration, and for a new bank behind many other reads, one proof is made and refused. Up to eight more connections to a validator during such reads. If the validators refute the stored registrations of all banks at once, 32 banks a second get their answer at 250 ms, by calculation.

**Runs.** `tests/faults/clients/check_distant_processor.py` passed once with 1,500 banks in rounds of 30 s, which is six times the target's banks for each second of a round. The last receipts came 9 s into the first round
of the new keys, and 26 s into the first one after the outage, which had to prove within the round on four shared cores. The resident memory rose from 250 MiB in round 2 to 379 in round 15, so this run does not show that it stops growing.
A first run with 100 banks lost no round either, but failed because its keys were replaced before the first holdout; the script now starts a round later. 5,000 banks were not run.
