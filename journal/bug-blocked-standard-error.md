# A blocked standard error stopped a validator

**Found by** an independent, model-run test of faults of the platform.

**Symptom.** When the reader of its log pipe stopped, a validator stopped voting, `/ready` stayed 200, and SIGTERM had no effect.

**Cause.** Every thread wrote its own log lines, including the consensus thread, the shutdown and the panic hook.

**Fix.** One thread writes the lines from a queue of 16,384. Further lines are dropped, and counted in a later warning. The exit waits at most 2 s for the queue.

**Tests.** `a_validator_with_a_blocked_standard_error_reports_rounds_and_stops`.

**Cost.** SIGKILL loses the lines that are still queued.

**Agents** printed their progress from the step that proves, so a blocked standard error cost every round. They now use the same queue, as
`submits_while_its_standard_error_is_blocked` shows. A running curator writes nothing there. Both still wait for standard output, because an event must be written before it counts as reported.
