# A new ledger stalled if round 1 opened during the import of its benchmark

**Found by** an independent, model-run test of proofs. Four validators that started 0.7 s before the start time, with a benchmark of 300,000 × 433, stayed `recovering` for good.

**Cause.** The start read the clock before the import, where the empty directory was not yet original, and again after it, where it was no longer provisional.

**Fix.** A validator that is launched before round 1 takes both decisions from one reading after the import. One that is launched during round 1 keeps the earlier reading, so a long import does not make it late.

**Test.** `a_new_validator_is_ready_if_round_1_opens_during_the_import_of_its_benchmark`. It costs nothing.
