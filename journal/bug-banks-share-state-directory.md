# Two banks in one state directory took each other's files

**Found by** an independent, model-run test of the bank's clients.

**Symptom.** Two configuration files in one directory share the default `state`. Each agent reported the other bank's results, and one deleted the model that a holdout admitted for the other.

**Cause.** Stored transactions were selected by their chain, and not by their bank. The agent's progress and its last model of each schema had one file for everybody, and the progress also for all ledgers.

**Fix.** A transaction is ignored if its key belongs to another bank id, so a rotated key keeps its own. Pruning leaves the other bank's copies alone, as it does those of another chain. The progress is stored in `agents.zkp`
for each chain and key, and the last model as `schema-DIGEST-bank-ID.zkm`. The earlier files are read until those exist. A subdirectory for each bank would be simpler, but a client that has
not read the latest change cannot tell a rotated key from another bank's.

**Test.** `a_bank_ignores_the_transactions_of_another_one_in_its_state_directory`. The two new file names have no test of their own.

**Cost.** After a downgrade, an agent can repeat results.

**No bug.** An existing state directory keeps its mode, because it may be any directory of the user's. The secret copies are in a subdirectory with mode 0700. The manual now says so.

## A bank that joins

**Found by** an independent, model-run test of this fix.

**Symptom.** An agent that started before its `add_bank` reported a result of the other bank as its own.

**Cause.** While its own id is unknown, a client lists every bank's transactions, and the check of a round listed them before the read that learned the id.

**Fix.** The check decides after that read. While no configuration has the agent's key, a round with another key's submission stays unchecked, because that key may be the bank's own earlier one.
The listing is unchanged, so a rotation hides nothing from pruning or a resend. In a shared directory, the old `schema-DIGEST.zkm` counts only if this bank sent that model last. Another bank's unsent copy never counts.

**Tests.** `a_new_key_reports_the_results_of_its_own_bank_only` and `does_not_adopt_the_legacy_schema_model_of_another_bank`.

**Cost.** An agent that restarts with a key whose rotation is not final reports its earlier results only after that, and can repeat some, because it starts from the oldest progress in the directory.

**Not changed.** `models/` has one identity, so banks that share it need one passphrase. The manual says so.
