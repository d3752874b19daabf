# A test sent a request before its validator had opened the round

**Found by** a run of CI on a loaded machine.

**How it showed.** `scheduling_an_old_benchmark_under_a_newer_schema_refuses_only_that_round` failed once with `round_not_open`, after every validator had reported the previous round.

**Cause, from reading.** The node's tests end a round by a jump of the wall clock. A validator adopts that jump only after `clock_jump_delay`, but can get the record from its peers earlier.
A real client repeats such a request, and the test's helper did not.

**Fix.** The helper repeats a request that gets `round_not_open` for the round that is open by the test's clock. No assertion changed. The failure was not reproduced, so the fix is not confirmed.

**Cost.** None.
