# More than f fast clocks refuse an on-time submission (open)

**Found by** a model-run fault test with clock offsets.

**Symptom.** With 10 validators down and 11 clocks 1.9 s ahead, a submission in the last 1.9 s is refused as late.

**Cause.** It is on time at only 10 validators, and rule A2 needs 11 witnesses.

**Why no fix is possible.** Take groups A of 11 validators, B of 10 and C of 10, and a submission that arrives at T + 0.9 s by the clocks of A. B says that it is on time, and C is silent.

1. The clocks of A are 1.9 s ahead, B is correct, and C is down. The submission is on time.
2. The clocks of A are right, B is Byzantine, and C is slow. The submission is late at every correct validator.

A has the same clocks and messages in both executions, also if validators exchange their times, because B can claim any. A quorum needs the votes of A. A rule that admits the first submission therefore admits the second.
A grace period only moves the deadline, and the argument with it.

**Test.** `more_than_f_fast_clocks_among_exactly_a_quorum_refuse_nothing_that_is_on_time` is expected to fail.
