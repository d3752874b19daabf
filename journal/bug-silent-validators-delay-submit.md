# Silent validators delayed a submission by 5 s each

**Found by** an independent, model-run test of clients' histories under faults.

**Symptom.** With a curator and 2 of 7 validators paused, a quarter of the banks that started 3 to 4.5 s before the deadline missed the round.

**Cause.** Before it proves, a bank reads the record of two rounds earlier. That read used the long poll for a round that is not final yet, which asks one validator at a time.

**Fix.** If a round is past its settlement interval, the first pass asks another validator every 50 to 200 ms. A read that needs f + 1 equal answers had the same mistake, with a fixed delay of 1 s.
Once it has a third of them, it now asks further validators after three times the longest latency.

**Tests.** `ten_silent_validators_delay_the_read_of_an_old_round_by_under_a_second` and `ten_silent_validators_delay_an_agreement_by_a_few_round_trips`.

**Cost.** A few more connections on distant links. On a stalled ledger, each wait starts with one request to a quorum.
