# The `change` commands counted a partitioned validator as a holder

**Found by** an independent, model-run test of the fixes for [stale censuses](bug-stale-census-in-change.md) and [unpruned history](bug-unpruned-history-lost-in-change.md).

**Symptom.** A validator lost its peer links, but its API still answered. The commands allowed a removal that broke the margin, and refused to replace that validator. Release 0.3
did neither. They also allowed a change that kept only validators which lacked seven of eight rounds.

**Cause.** Any validator that was not recovering counted as running, and its own status was trusted. That status covers only the rounds that it has reported.

**Fix.** A validator counts as down if more than f others have a quorum while it has none, or have reported more than two rounds beyond its own. So f liars exclude nobody, and
a ledger without a quorum does not pass the check for lack of members. There is no cost.

**Test.** `a_partitioned_or_lagging_validator_is_not_counted`.
