# Release 0.3 counted provisional answers

**Found by** an independent, model-run test of the recovery fixes.

**Symptom.** Six of seven validators started on empty directories: three of release 0.3 with right clocks, and three newer ones with unset clocks. All six decided a reported round again.

**Cause.** A link of wire version 4 drops the `AnswerContext`, so a provisional answer arrived unmarked. The same held for the answer of a snapshot with an early clock, which rule R9 must not count as that of a running validator.

**Fix.** A validator that is provisional, or whose clock is before the deadline of its last final round, sends its direct answer as `EarlyRecoveryAnswer`. That message needs wire version 5, so it is dropped with its context.
This only removes answers, so no validator votes earlier.

**What remains.** A validator of release 0.3 whose own clock is unset has [the old bug](bug-early-clock-at-start.md) until it is upgraded.

**Cost.** In a launch with both releases, validators of 0.3 that are no quorum by themselves become ready only when round 1 opens.

**Test.** `an_answer_by_an_unset_clock_needs_wire_version_5`.
