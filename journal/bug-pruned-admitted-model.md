# Pruning deleted a model that a holdout admitted

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** The agent deleted its copy of a model that another state directory had registered, or that a rollback had just registered
again, and then missed the holdout. Separately, `zkpot submit` never pruned.

**Cause.** Only the local registrations decided what was needed, and nothing ordered a deletion against a new write.

**Fix.** The local registrations only select candidates. A copy is deleted once f + 1 validators agree that no holdout can admit its
commitment. Writes and deletions take `models.lock`, and a copy that was written since its selection stays. Replaying the state would prove
the same without a new route, but costs up to a period of records for each bank. `submit`, and Python's `register` and `resend`, prune too.

**Tests.** `pruning_keeps_a_model_that_another_state_directory_has_registered`, and for the race
`keeps_a_copy_that_is_stored_again_between_its_listing_and_its_removal`.

**Cost.** The new route `/v1/records/{round}/commitments/{bank_id}`, which is read only if there is a candidate. No model is pruned until f
+ 1 validators have it.

**A second way.** An independent, model-run test of this fix found that the agent could overwrite `schema-DIGEST.zkm` while it was the only
copy of an admitted model. The agent now first stores the previous model under its commitment. The test is
`keeps_a_copy_of_the_model_that_a_new_one_replaces`. A model that this directory never sent is not pruned.

**A regression.** The commands first took the final round from the clock, so the same test saw one refused `submit`, an hour ahead, delete
the open round's submission. They now prune only after a receipt, and from its round. The test is
`only_a_receipt_shows_that_a_submission_has_expired`.

## After a fork

**Found by** an independent, model-run reading of this fix.

**Symptom.** A fork that abandons the rounds in which a model was replaced makes its registration stand again. Its copy was deleted two rounds after the replacement.

**Cause.** The validators' answer holds only for their history, and a fork has no greatest depth.

**Fix.** Pruning renames the copy of a registered model, or of a retired schema, to `NAME.zkm.archived`, and a holdout that admits it reads that file. It stays in `models/`, so a later passphrase encrypts it.
Only a model that was submitted to public benchmarks alone is deleted.

**Test.** `the_agent_submits_a_pruned_model_whose_registration_stands_again`. It restores the registration from another directory, and not by a real fork.

**Cost.** One file for each registered model, until the bank deletes it. A time limit would only move the loss to deeper forks.
