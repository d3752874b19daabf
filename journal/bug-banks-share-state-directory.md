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
