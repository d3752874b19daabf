# The agent reported the wrong missed rounds, and no last result

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** `missed_round` was absent after a clock that was ahead had been corrected, and false before or after the membership, or after a
restart. A removed bank's agent never reported its last result, and never exited.

**Cause.** The greatest round ever seen was kept, and only this process's own steps excused a round. A former member may not read single
entries.

**Fix.** The expected rounds follow the clock back. A round is not missed if it has a stored receipt, or if the configuration gives the bank
no part in it. A former member reads the whole record.

**Tests.** `reports_the_rounds_after_a_clock_that_was_ahead_is_corrected` and
`the_agents_of_a_new_and_a_removed_bank_miss_no_round_outside_the_membership`.

**Cost.** An agent whose key no known configuration lists reports errors, and its missed rounds only once it learns its membership. A clock
that jumps ahead still reports the rounds that it skips.

**Two more cases,** from an independent, model-run test of this fix:

- An agent that had stored a submission for a round after its removal never exited, because it may not read that record. The round's header
  names a configuration without the sender, which now shows the absence. The test is
  `the_agent_settles_a_submission_after_the_removal_of_its_bank`.
- With a curator, a paused agent reported the rounds of an awaited holdout as missed, because the configuration does not state their
  benchmark. It now reads that from the records, and reports the round if it cannot within 5 s. The test is
  `a_paused_agent_misses_no_round_of_an_awaited_holdout_beside_a_curator`.
