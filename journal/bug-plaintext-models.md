# Models stayed in plaintext despite a passphrase

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** `Model.save` ignored the passphrase file, and a copy in `models/` stayed plain after `encrypt`, `prove` and `submit`. An
encrypted copy was unreadable by `submit` and `decrypt`, and one model's passphrase could lock the directory.

**Cause.** Only a passphrase that had decrypted something counted, the last one at that, and only some operations encrypted earlier copies.
The keyring did not know `identity.age`.

**Fix.** The identity gets the bank's passphrase, else the passphrase file's, else the model's. Opening a bank or a command's session
encrypts plain copies once a passphrase was needed. `save` reads the passphrase file, and the keyring tries the identity beside a file.

**Tests.** `a_passphrase_encrypts_an_earlier_copy_and_opens_it`, and the last two tests of `python/tests/test_passphrase.py`.

**Cost.** One key derivation in the first command that finds a plain copy.
