# A final withdrawal lost a submission that was on time at f + 1 validators

**Found by** an independent, model-run review of [final withdrawals](bug-straddling-submission-holds-record.md), which had caused it. No release has the bug.

**Symptom.** `zkpot submit` started 0.39 s before the deadline, beside four correct validators. Two had the request on time, and the vote of one of them reached the bank 2.5 s after the deadline. The submission was refused as `late`. Release 0.5.0 saved it.

**Cause.** After a start in the last 400 ms, the submitter withdrew finally at T + 1 s if a quorum had answered with at most f votes. Such a start need not arrive on time, but the guarantee covers every submission that does.
Seed 20,140 of the simulator had shown the same, and two of its checks had been given an exemption.

**Fix.** The submitter awaits every silent or overloaded validator, and disregards only those that have sent an invalid answer. An answer under another configuration does not count, because the submitter's may be outdated. The margin, the timer and both exemptions are gone.

**Tests.** `a_member_is_finally_withdrawn_only_if_too_few_correct_validators_can_have_it_on_time`, and seed 20,140 under the restored checks. In the model, the removal of `FinalWithdrawalAwaitsSilentValidators` loses an on-time submission.

**Cost.** Validators that withhold `Closed` and also leave the banks unanswered delay a record by the settlement interval again, as in release 0.5.0, if a submission straddles the deadline.
