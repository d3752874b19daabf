# A proposer waited for a view that could not become final

**Found by** the simulator's `a_reconnect_does_not_wait_for_the_next_rebroadcast`, after a new message had shifted its random delays.

**Symptom.** A round took over 300 ms after the links were repaired.

**Cause.** Two of four validators had nullified view 0, which was also notarized. The next proposer waited one `retry_interval` for it to become final, although too few could still sign `Finalize`.

**Fix.** It proposes at once if it holds more than f `Nullify` ballots of the previous view, and that view has not timed out. The wait is no safety rule, so this has no cost. The test is unchanged.
