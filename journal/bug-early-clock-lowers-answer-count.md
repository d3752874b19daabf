# One early clock lowered the answer count of rule R8

**Found by** an independent, model-run test of the recovery fixes.

**Symptom.** Three of four validators lost their disks after a round that the fourth had missed. An hour later all started, one empty validator with an unset clock. They decided the round again, and its saved submission was gone.

**Cause.** The early clock gave a lag of 0, so f answers ended that validator's wait instead of f + 1. Its own answer then released the others.

**Fix.** f answers are enough only if the lag is also short by the clock of each direct answer, there is such an answer, and the own clock is not before the deadline of the last final round.
Each condition only removes cases, so no validator votes earlier. A validator that waits only because of an answer's clock asks again, so it sees a correction.

**What remains.** If the own clock and those of all who answer show a time within 10 minutes of the forgotten deadline, the outage looks short.

**Cost.** If exactly a quorum is restored, one of the others whose clock is over 10 minutes ahead blocks it until that clock is corrected or an operator confirms. A silent one already did.

**Test.** `an_early_clock_does_not_lower_the_answer_count_after_a_long_outage`.

**Superseded.** Rule R8 now [always needs f + 1 answers](bug-undetected-restores.md), which also closes what remained.
