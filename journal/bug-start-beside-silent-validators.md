# An agent that started beside silent validators sent nothing for 30 s

**Found by** an independent, model-run test of pauses across the deadline.

**Symptom.** With three of four validators paused from 8 s before the deadline until 2 s after it, four agents that started in the pause all lost the round.

**Cause.** The banks waited for the round's first synchronization, whose short timeout starts only after f + 1 answers. `submit` and Python waited likewise.

**Fix.** If the stored configuration has the bank's key, the wait ends after a quarter of the round's remaining time, and at least 2 s. The agent's synchronization goes on.

**Test.** `a_submission_does_not_wait_beyond_its_deadline_for_silent_validators`.

**Cost.** A submission under an outdated configuration may be refused and made again. A holdout round still needs an earlier header, which a new process has to read.
