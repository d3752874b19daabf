# A faulty bank can delay a record by the settlement interval

**Found by** a model-run fault test with lying validators.

**Symptom.** A bank obtains fewer votes than a quorum, and keeps renewing them. The round is sealed at T + S.

**Attempt.** Validators ignored renewals, which limits a vote to 5 s. That is the mutant `b5-renewal`. A correct bank then lost its submission in `a_bank_renews_its_votes_while_it_waits_for_a_validator_that_the_others_suspect`.

**Why no bound below S keeps the guarantee of admission.** Let 20 correct validators vote, while the bank does not reach 10 others. The last validator X keeps sending heartbeats, but no `Closed`.

1. X is correct, and has the on-time proof in a backlog that ends just before T + S. The bank is correct, and is owed a receipt.
2. X and the bank are Byzantine, and X never votes.

The other validators get the same messages until X votes, so they cannot seal earlier in the second execution than in the first.

A faulty bank without such a validator could be bounded if every validator reported that it keeps requests waiting. That needs a new message, and removes no delay once a single validator lies, so it was not built at first.

**Fix.** Rules version 4 has that message, and a [submitter timeout](submitter-timeout.md). Beside a suspected or lying validator, and under earlier rules, the delay remains.

**Test.** `a_bank_that_keeps_renewing_its_votes_delays_the_record_by_a_few_vote_timeouts_at_most` failed before.
