# Repeated and concurrent Python calls diverged

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** A second run registered the first run's blinding but saved its own. Eight threads that submitted one model used up the round's
limit.

**Cause.** The reused seed did not reach the `Model`. Nothing ordered the search for a stored transaction against the storing of a new one.

**Fix.** `submit` and `register` give the `Model` the seed that they use. A `Bank` holds a lock from the search until a registration is
sent, and remembers a seed that has no transaction yet. After a proof, it searches again under `submissions.lock`, and stores its submission
only if no equal one is there.

**Tests.** `test_second_run_saves_the_registered_model` and `test_threads_send_one_transaction_for_one_model`.

**Cost.** The registrations of one `Bank` are sent one at a time. Overlapping calls each prove, although one proof is sent.

**A failed first fix.** One mutex was held from the search until the submission was stored. An independent, model-run test found that the
privacy delays of different forests then added up, and that separate processes still used up the limit. A file lock around the proof would
let a paused process block the others. The tests are `a_delayed_submission_does_not_delay_that_of_another_model` and
`overlapping_processes_make_one_submission_of_a_model`.

**A file saved before `register`.** The same test saved a second run's model to a new path and then registered it, and that file got
`unregistered_commitment`. Keeping its seed would make a second run wait for another holdout.
So after that refusal `zkpot submit` proves the admitted copy, if its parameters are equal, at the cost of a second proof. The test is
`submit_uses_the_admitted_copy_of_a_model_with_another_seed`.

That left the file refused from another state directory. A `Model` now remembers the files that it has created, and rewrites those that still hold it when it takes another seed.
A loaded file is never rewritten. The test is
`test_file_saved_before_a_second_registration_is_the_registered_model`.

**A regression of that fix.** An independent, model-run test registered a saved model on one ledger, and submitted it to a second one that knew equal parameters. That call replaced the
registered file. Only a seed that no bank has been given, and that came from no file, is now replaced in files. Another program may still have registered it, so the old model is first written
to `PATH.replaced-N`. The tests are the one above and `test_registered_file_keeps_its_seed_in_a_call_on_another_bank`.

An independent, model-run test then shared one saved `Model` between two threads. Both chose the same free backup path, and one got `InputError` in 18 to 20 of 20 pairs. A write that finds its path
taken now tries the next one, so simultaneous calls can leave several equal backups. The test is `test_threads_share_a_saved_model_whose_seed_is_replaced`.

**A saved copy was reported as refused.** An independent, model-run test repeated `zkpot submit` in an outage, after the copy had been saved. The copy was looked up only after
`unregistered_commitment`. Any failure now first looks for a sent copy in the round. The test is `the_receipt_of_a_copy_with_another_seed_answers_a_repeated_call_in_an_outage`.

**Two more finds** of that test. For a model that another state directory had registered, a second Python `submit` in an outage could not read what the round admits, tried to register,
and reported that refusal. A submission that may be recorded now answers the question (`a_saved_submission_needs_no_registration_in_an_outage`).
Simultaneous processes each drew a seed, and so made their own submission. The first now stores its copy under `seeds.lock`, and the others take the newest copy of the last two rounds
if it is equal (`processes_share_the_seed_of_a_model_that_neither_has_sent`). With a passphrase, that costs up to two more key derivations for a new model.

**Three leads** came from an independent, model-run reading of that fix, and each was a bug.

| Symptom | Fix | Test |
| --- | --- | --- |
| The copy of a call that sent nothing replaced the seed of a loaded model, which another directory may have registered. | Only a new seed yields to an unsent one. | `test_unsent_copy_does_not_replace_the_seed_of_a_loaded_model` |
| Such a copy was never pruned, because it looked like one of another chain. | It is named `unsent-NAME.zkm` until it is sent, and pruned by its age. | `pruning_removes_a_copy_that_was_never_sent` |
| `timeout` did not cover the wait for `seeds.lock`. | It covers the selection of the seed, but not the rewriting of saved files. | `test_timeout_covers_the_lock_of_another_process` |

The cost is a second write of each new model. Unsent copies of earlier versions stay, because nothing distinguishes them.
