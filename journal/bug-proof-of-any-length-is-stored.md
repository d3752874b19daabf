# A proof of any length was stored before it was checked

**Found by** an independent, model-run test of the API.

**Symptom.** 598 banks with one random proof of 1 MiB each added 598 MiB to a validator's log in every round.

**Cause.** A bank's first proof is written while it is verified, so that an unverified vote need not wait. Only the verifier checked its length.

**Fix.** The host compares the length with the one that the header's shape and row count imply. A proof that differs gets no unverified vote, and so is not written. The verifier still gives the verdict.
A faulty bank can still have one invalid proof of a possible length stored in each round.

**Cost.** One computation of a layout for each submission, on the consensus thread.

**Test.** `a_proof_of_the_wrong_length_is_not_stored`.

**Claimed rows.** A second model-run test had 513 KiB stored on a benchmark of 2,000 rows, with a score that counted 2^20. The row count now comes from the stored benchmark, and the score must match it.
`a_proof_whose_score_counts_other_rows_than_the_benchmark_is_not_stored` shows it.
