# A bank over its limit let faulty validators delay the record

**Found by** a model-run fault test, `lying-wan`.

**Symptom.** Ten validators sent heartbeats but no `Closed` until T + 15 s. The three rounds were final after 18.6, 17.9 and 17.1 s, although no submission was pending.

**Cause.** A transaction that got `submission_limit` was on time, and neither admitted nor invalid. So no announcement was [exhaustive](exhaustive-announcements.md), and rule S4 waited for the faulty validators.

**Fix.** A transaction that a validator can no longer accept under rule A8 does not count for its announcement. The guarantee needs the vote of each validator of G, and this one never gives it, so no
transaction that is owed a receipt is left out. The rounds were then final after 2.2, 1.9 and 2.2 s. With four validators, one that stalls until T + 7 s and 12 corrupt proofs of one bank, the time fell from 9.7 to 0.4 s. Each is one run.

Exempting all transactions of such a bank was rejected, because its first eight would lose their guarantee.

**Tests.** `a_submission_over_the_limit_does_not_make_the_round_wait_for_a_faulty_validator` fails without the fix. `the_round_waits_for_the_last_submission_within_the_limit_of_a_bank_that_exceeds_it` guards the other side.
The simulator passed 20,000 seeds, and 48 with 31 validators. The model of admission has one transaction, and so no limit.

**Cost.** None. No message changes, and a validator of an earlier release only sets the bit less often.

**Not changed.** A valid transaction that only some validators accept still makes their announcements non-exhaustive. With 25 of them sent to one of four validators, and a stall until T + 7 s, the record took 11.1 s before and after.
That is [the delay by a faulty bank](bug-faulty-bank-delays-record.md). A bank whose concurrent submissions cross its limit in another order at each validator can cause it too.
[Final withdrawals](bug-straddling-submission-holds-record.md) have since ended that.
