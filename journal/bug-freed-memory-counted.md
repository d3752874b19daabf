# Under a memory limit, freed memory counted as used

**Found by** an independent, model-run test of assumptions about libraries, and one of the proofs.

**Symptom.** With 446 MiB for a proof of 226 MiB, an agent was ranked in 1 of 6 rounds. With 64 threads, a wide network's proof passed the memory check and then aborted.

**Cause.** glibc raises its thresholds for mappings and for trimming after the first large `free`, and then keeps later blocks. A network's estimate had no term for the threads.

**Fix.** Opening a bank fixes those thresholds at 1 and 2 MiB. A network's estimate counts each thread's block of inputs, and the check adds 4 MiB for each thread beyond eight.

**Tests.** `freed_blocks_do_not_count_as_used`, and `estimate_is_within_30_percent_of_the_peak_and_has_the_exact_length`.

**Cost.** The thresholds apply to the whole process, also in Python. In four alternating runs of `prove` on 100,000 rows with two threads, a network took 4.76 to 4.85 CPU-s before and 4.77 to 4.82 after,
and a forest of 100 trees 2.00 to 2.03 before and 2.00 to 2.10 after. The check is conservative: the wide network with 64 threads needs about 1,160 MiB, and is now refused below 1,700.
