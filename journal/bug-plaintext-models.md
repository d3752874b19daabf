# Models stayed in plaintext despite a passphrase

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** `Model.save` ignored the passphrase file, and a copy in `models/` stayed plain after `encrypt`, `prove` and `submit`. An
encrypted copy was unreadable by `submit` and `decrypt`, and one model's passphrase could lock the directory.

**Cause.** Only a passphrase that had decrypted something counted, the last one at that, and only some operations encrypted earlier copies.
The keyring did not know `identity.age`.

**Fix.** The identity gets the bank's passphrase, else the passphrase file's, else the model's. Opening a bank or a command's session
encrypts plain copies once a passphrase was needed. `save` reads the passphrase file, and the keyring tries the identity beside a file.

**Tests.** `a_passphrase_encrypts_an_earlier_copy_and_opens_it`, `test_a_passphrase_file_encrypts_a_new_model` and
`test_the_copies_get_the_passphrase_of_the_bank`.

**Cost.** One key derivation in the first command that finds a plain copy.

**A regression.** At first any passphrase file created the identity. An independent, model-run test found that one `model register` with
another key's passphrase file then locked out an agent whose key and model were plain. Encrypting the copy of a plain file protects little,
so an unneeded passphrase file now counts only for a Python model that has no file. The test is
`test_an_unneeded_passphrase_file_locks_no_copy`.

**`model evaluate`.** A later model-run test found that `model evaluate --config` left the stored copies plain, because it opened the session before the model had needed the passphrase.
It now reads the model first. The test is `model_evaluate_encrypts_the_stored_copies_once_it_has_needed_the_passphrase`.

## A decrypted identity

**Found by** an independent, model-run test of the bank's clients.

**Symptom.** After `zkpot decrypt` on `identity.age`, and a later `encrypt` of only the key and the model, all copies opened without a passphrase.

**Cause.** Only a missing identity got the passphrase.

**Fix.** A plain identity is encrypted whenever a passphrase is in use. The test is `a_directory_encrypts_a_decrypted_identity_once_there_is_a_passphrase_again`.
