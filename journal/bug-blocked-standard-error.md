# A blocked standard error stopped a validator

**Found by** an independent, model-run test of faults of the platform.

**Symptom.** When the reader of its log pipe stopped, a validator stopped voting, `/ready` stayed 200, and SIGTERM had no effect.

**Cause.** Every thread wrote its own log lines, including the consensus thread, the shutdown and the panic hook.

**Fix.** One thread writes the lines from a queue of 16,384. Further lines are dropped, and counted in a later warning. The exit waits at most 2 s for the queue.

**Tests.** `a_validator_with_a_blocked_standard_error_reports_rounds_and_stops`.

**Cost.** SIGKILL loses the lines that are still queued.

**Agents** printed their progress from the step that proves, so a blocked standard error cost every round. They now use the same queue, as
`submits_while_its_standard_error_is_blocked` shows. A running curator writes nothing there.

## Standard output

**Symptom.** An agent or curator whose standard output was blocked stopped taking part, because its loop wrote each event itself.

**Fix.** One thread writes the events from a queue of 4,096. Further ones become one `dropped_events` with their count, and a write that blocks for 2 s causes a warning on standard error. A failed write still ends the process.
The agent advances its stored progress only while the queue is empty, so a kill omits no result. With 1,024 events queued it checks no round, so no result is dropped.

**Tests.** `submits_while_its_standard_output_is_blocked_and_owes_the_results_after_a_kill`, `a_curator_releases_while_its_standard_output_is_blocked_and_writes_its_events_afterwards` and `each_event_is_written_in_order_or_counted`.

**Cost.** A stop discards the other queued events, as the warning says. A file in the state directory would keep them, but would grow without a bound and need an owner among the processes that share the directory.
The expected failure `reports_its_queued_events_after_a_restart` shows the loss.

**A nonblocking stream.** An independent, model-run test found that a full pipe with `O_NONBLOCK` ended the agent, because the writer took `WouldBlock` for a failure. It now repeats the write every 20 ms.
The test is `waits_for_a_full_standard_output_that_is_nonblocking`.
