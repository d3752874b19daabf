# A blocked standard error stopped a validator

**Found by** an independent, model-run test of faults of the platform.

**Symptom.** When the reader of its log pipe stopped, a validator stopped voting, `/ready` stayed 200, and SIGTERM had no effect.

**Cause.** Every thread wrote its own log lines, including the consensus thread, the shutdown and the panic hook.

**Fix.** One thread writes the lines from a queue of 16,384. Further lines are dropped, and counted in a later warning. The exit waits at most 2 s for the queue.

**Tests.** `a_validator_with_a_blocked_standard_error_reports_rounds_and_stops`.

**Cost.** SIGKILL loses the lines that are still queued.
