# A processor sent only 256 submissions while validators were silent

**Found by** an independent, model-run test of a processor's limits.

**Symptom.** With all validators paused until 2 s after the deadline, the record had 273 to 281 of 600 hosted banks. All 600 had been proved and stored in time.

**Cause.** An agent has 256 send permits, and returns one only with an outcome, or after 60 s. The other submissions sent no notice, and were first sent after the deadline.

**Fix.** The wait for a permit ends 30 s before the deadline of the transaction's round. That also lifts the cap of about 490 submissions a second at 250 ms from the burst.
Removing the permits was rejected: far from a deadline they keep a restarted agent from queueing thousands of proofs on its uplink at once.

**Test.** `transactions_without_an_outcome_delay_others_only_until_the_deadline_is_near` had 256 of 5,000 permits without the fix.

**Cost.** In the last 30 s, only the batches and the uplink pace an agent, as they do the load generator.
