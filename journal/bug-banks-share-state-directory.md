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

## A second key rotation

**Found by** an independent, model-run test of this fix.

**Symptom.** An agent that restarted with a key that its stored configuration lacked repeated every result since the bank's first rotation.

**Cause.** It took the oldest progress of all keys, including the former keys of a bank.

**Fix.** It takes the newest progress of each bank, and the oldest of those. A bank that has stopped using a shared directory can still cause repetitions.

**Test.** `an_unknown_key_continues_from_the_newest_progress_of_each_bank`.

## Open: one passphrase

**Attempt.** A process that could not decrypt `identity.age` used a second identity. Two owners could then write and read their copies. But another bank's passphrase looks like a mistyped one:
a copy that was written with a typo was then unreadable with the right passphrase, which would cost a holdout. A process without any passphrase wrote plain copies.

An identity for each bank id avoids that, but changes the directory's format, and a client does not know its id after a rotation that it has not read. The refusal loses nothing, and separate directories avoid it.

**Test.** `two_owners_with_different_passphrases_share_a_directory` is expected to fail.
