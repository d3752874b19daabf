# After an outage, a processor's results fell further behind in every round

**Found by** an independent, model-run test of a processor at 250 ms from its validators.

**Symptom.** After an outage of five rounds, the results of 42 banks were 7 rounds behind in round 10, and 97 in round 111.

**Cause.** Only the last three records were shared. For an older round each bank read its entry under one permit, so each later round was old by its turn.

**Fix.** The reader shares any record for which eight reads wait, and keeps the six last used. Fewer reads still take only their entries, because each bank looks its last registration up after a start, and those can be in thousands of rounds. These lookups have their own permit. The reader now chooses after the wait for finality; a round that became old during that wait had no limit on its reads.

**Test.** `many_hosted_banks_share_an_old_record_and_one_reads_only_its_entry`.

**Cost.** Six records in memory instead of three, or about 9 MB more with 12,000 banks.
