# The cache of file keys lost keys

**Found by** an independent, model-run test of hosted banks.

**Symptom.** After a second agent had run with the same configuration, the first one's restart took 12 CPU-s instead of 1. Files that were replaced while the agent was stopped were never cached.

**Cause.** A write replaced the file with the keys that this process had used, and only if their number had changed.

**Fix.** The cache is written whenever it lacks a used key, and merged with the file under a lock. It keeps the newest 262,144 keys.

**Test.** `the_cache_keeps_the_keys_of_concurrent_and_earlier_processes`.

**Cost.** A write takes two key derivations instead of one. The keys of deleted files stay in the cache, under the passphrase of those files.
