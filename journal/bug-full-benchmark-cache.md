# A failed write of the benchmark cache cost all banks every later round

**Found by** an independent, model-run test of hosted banks.

**Symptom.** With room for three holdouts, all banks lost every round from the fourth on.

**Cause.** The write's error replaced the downloaded benchmark, and old files were removed only after a successful write.

**Fix.** Old files are removed first. After a failed write, the other cached files are removed and it is repeated once. The benchmark is used in any case. The tables share that code.

**Test.** `a_downloaded_benchmark_is_used_although_it_cannot_be_stored`.

**Cost.** A command that cannot store a benchmark downloads it again the next time.
