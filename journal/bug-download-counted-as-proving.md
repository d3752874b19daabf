# `submit --model` skipped an open round after a long download

**Found by** an independent, model-run test of the banks' clients.

**Symptom.** A proof that was late because of the download was made again for the round after the next, although it would have been in time for the open one.

**Cause.** The duration that chooses the second round included the download.

**Fix.** The first attempt's download is left out. A later one counts, because each round may have a new benchmark.

**Test.** `a_download_does_not_count_as_proving_time`.

**Cost.** If the next round has another benchmark, the second proof can be late too.
