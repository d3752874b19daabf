# A hung file system hung the health checks

**Found by** an independent, model-run test of faults of the platform.

**Symptom.** While `stat` blocked, as it can on NFS, `/health`, `/ready` and `/metrics` did not answer, and nothing was logged.

**Cause.** Whether a benchmark is stored was a `stat` under the inventory's lock, which the API's tasks, the peers' tasks and the consensus thread all made. `/metrics` also called `statvfs`.

**Fix.** No call of the file system holds that lock. The status and the consensus thread use a summary in memory of each scheduled file. Imports update it, and so do a thread at each round and the scrub.
The other look-ups run on threads that may block. `/metrics` waits 1 s for the free space, and otherwise keeps the last value.

**Test.** `a_validator_reports_a_hung_file_system_and_resumes_after_it` checks `/health`, `/ready`, `/metrics`, the status and the log.

**Cost.** The status shows the deletion of a benchmark's file at the next round or within a minute, instead of at once.
