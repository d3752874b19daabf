# A validator answered `late` before its own deadline

**Found by** an independent, model-run test with clock offsets.

**Symptom.** With three clocks 0.9 s ahead, the fourth validator served the record and answered `late` 0.44 s before its deadline.

**Cause.** Rule S1 kept it from closing the round, but it applied the record that the others had decided.

**Fix.** While its clock is at most `max_clock_skew` before the deadline, a validator applies no record of that round. Making the others wait instead would let one faulty validator delay every round by that time.

**Cost.** Such a validator stores and reports the round later, by its clock's error.

**Test.** `a_round_is_not_final_before_the_deadline_of_a_clock_within_the_skew`.
