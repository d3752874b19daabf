# A provisional validator skipped the gap check of rule R9

**Found by** an independent, model-run test of the recovery fixes, by reading. A scenario confirmed it.

**Symptom.** A quorum was resumed from snapshots of its memory that predate round 1, with monotonic clocks that included the gap. It decided an hour of rounds without waiting for the others.

**Cause.** `RollbackGuard::handle_time` returned before the gap check for a provisional validator. It also did for a recovering one, which kept its old answers and its old start.

**Fix.** The check comes first, in every state. A long gap discards the answers and dates the start anew. A later start only lengthens the lag, so no validator votes earlier.

**Cost.** A recovering validator whose unset clock is corrected asks its peers again.

**Test.** `provisional_validators_that_are_resumed_from_memory_snapshots_wait_for_the_others`.
