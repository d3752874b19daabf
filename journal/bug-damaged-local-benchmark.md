# One damaged file under `benchmarks` cost the rounds of all other benchmarks

**Found by** an independent, model-run test of the banks' clients.

**Symptom.** After one byte of an unused file had changed, an agent lost every round of a benchmark that the validators served.

**Cause.** The search of the configured files ended at the first error.

**Fix.** It goes on, and the benchmark is downloaded if no file has it. The error is reported if the validators lack the benchmark too.

**Test.** `a_downloaded_benchmark_is_used_although_it_cannot_be_stored`.

**Cost.** A wrong path under `benchmarks` goes unnoticed while the download succeeds.
