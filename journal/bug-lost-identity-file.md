# Copies of models were encrypted to an identity that no file had

**Found by** an independent, model-run test of hosted banks.

**Symptom.** After `state/` was deleted under a running agent, a model that it registered later could not be read after the next restart, and the bank lost that holdout's rounds.

**Cause.** The identity stayed in memory, and no write looked at its file.

**Fix.** Each read and write compares the file with the bytes that were loaded. A missing file is stored again, so that a backup's copies stay readable too. Another one is loaded. A write is repeated if the identity has changed meanwhile.

**Test.** `a_copy_stays_readable_after_its_directory_was_deleted_or_replaced`.

**Cost.** One or two reads of a small file for each access.

**A regression.** The first fix wrote the file's former bytes back. An independent, model-run test found that those can have a replaced passphrase, so the identity is now encrypted again, which `a_running_process_follows_a_change_of_its_passphrase` tests.
