# A batch waited 10 s for an ack that a final round ruled out

**Found by** the simulator, with the seed 58,153,404.

**Symptom.** A round became final before one validator had handled a batch's certificate. It answered `outcome_unknown`, and beside f slow validators the outcome came only at T + 10 s.

**Cause.** The submitter read the record at once only if f + 1 validators referred it there.

**Fix.** After the deadline, one such answer to a certificate starts that read, beside the wait for acks. The member is certified, so only the record could refuse it anyway.

**Test.** `one_reference_to_the_record_after_the_deadline_makes_a_certified_member_read_it` took 10.2 s without the fix. The seed stopped failing with an earlier, unrelated change of the message order, so it shows nothing about this fix.

**Cost.** A lying validator can make a batch that is certified after the deadline wait for the record in parallel, which costs one long poll for each member.
