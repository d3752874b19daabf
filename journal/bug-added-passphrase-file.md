# A passphrase file that was added to a running hosted bank was ignored

**Found by** an independent, model-run test of hosted banks.

**Symptom.** A bank got a `passphrase` and an encrypted key, and lost every round until a restart.

**Cause.** The keyring's file was chosen when the bank was opened. So was the state directory of `bank.toml`.

**Fix.** The keyring looks for the bank's own file whenever it needs a passphrase. The bank is opened again when `bank.toml` names another state directory.

**Test.** `follows_a_passphrase_and_a_configuration_that_are_added_to_a_running_bank`.

**Cost.** One more `stat` for each bank and interval.
