# A new `identity.age` got a passphrase that had been replaced

**Found by** an independent, model-run test of the banks' clients.

**Symptom.** After the documented change of passphrases, a running agent's bank got a new id. The next start failed with `wrong passphrase`.

**Cause.** The directory of copies kept the passphrase of the agent's start.

**Fix.** If that passphrase came from the passphrase file, a new identity gets the file's present one. An identity that has been encrypted again stays in use while it decrypts a copy in its directory.

**Test.** `a_running_process_follows_a_change_of_its_passphrase`.

**Cost.** None.
