# A new bank's agent proved for, or missed, a holdout round that could not admit it

**Found by** two agent tests that each failed once on an overloaded machine. Pausing their processes for 3 to 10 s made both fail again.

**Symptom.** An agent whose bank had no registration at the cut-off sent a submission, which was refused as `late`, or reported `missed_round`, which raises an alert.

**Cause.** The round closed during the agent's first reads. Validators do not tell the registration for a final round, and an unknown registration means that the agent submits.
Only a finished plan told the agent that it awaits a later holdout, so a round without one counted as missed.

**Fix.** A plan with an unknown registration is dropped if its round has closed. Before it reports a round whose cut-off preceded its start, the agent reads its registration for the open round.

**Tests.** `a_new_bank_does_not_miss_a_holdout_round_that_closes_before_its_first_read`. The dropped plan has no deterministic test: `a_new_bank_neither_proves_nor_misses_a_round_whose_cutoff_has_passed`
showed the late submission in two of three runs with a paused agent, and in none of six afterwards.

**Cost.** During an outage, such a `missed_round` comes up to 5 s later, and is still reported if the registration stays unknown.

## The tests were wrong too

That test and `registers_again_after_another_process_has_replaced_its_registration` assumed that the validators' start and the registrations fit three rounds of 3 s, and that the agent finishes within two given rounds.
They now check that the registrations preceded the cut-off, and otherwise set up a ledger with a later one. They wait for the agent's events instead of a last round.
A second, model-run reading found that this had dropped checks, which are now relative to observed rounds. The restored bank is included in the round after the new bank's first event, and does not report it as missed.
The new registration follows the first refusal by at most one round. A second run of each agent, with `--last-round`, exits with status 0.

## A holdout's last round

**Found by** an independent, model-run test of this fix. If the next round has another benchmark, the open round's registration says nothing about the closed one, which is still reported as missed.

Release 0.4.2 had no fix. Excusing every such round would hide a real miss of a bank that has lost its state directory.

**Fix.** The agent asks about the missed round itself. A saved registration, or the validators' answer for a round of the same holdout that is not final, decides it. Otherwise it replays the records
since the last period's state, which gives the exact table of the cut-off. That can be a day of records, but only an agent that starts in a holdout's last seconds needs it. A route for past
rounds was rejected: a validator would have to keep or replay the same table, and validators of 0.4.2 would lack it.

The old rule had the opposite fault too. It excused every holdout with an earlier cut-off than an awaited one, although a schema change can end a registration between the two.

**Tests.** `a_new_bank_does_not_miss_the_last_round_of_a_holdout` was the expected failure. `the_last_round_of_a_holdout_is_missed_only_with_a_registration_by_its_cutoff` also checks that a real miss is reported.
