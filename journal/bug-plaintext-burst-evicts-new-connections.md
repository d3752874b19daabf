# A burst of plaintext connections evicted new ones instead of idle ones

**Found by** `serves_a_bank_while_stalled_connections_exceed_the_limit`, which failed now and then on a loaded machine.

**Cause.** A plaintext connection held a handshake's slot until its task first ran. If the API threads were busy, a burst overflowed those slots, which closed new connections, and the oldest idle one stayed open.

**Fix.** The accepting thread gives a plaintext connection its final slot, so eviction follows the order of arrival. `handshake_wait_seconds` no longer counts such connections.

**Test.** `a_burst_at_busy_api_threads_evicts_the_idle_connection` blocks the API thread during the burst.

**A second flaky test.** `concurrent_uploads_of_the_largest_length_all_succeed_once_one_is_complete` failed in 8 of 8 runs that shared one core, with status 400 for every upload. It wrote 128 MiB, only to see that
the validator read each body, while its first upload stayed silent; the validator allows a client a pause of 10 s. It now waits for `100 Continue` instead, and passed in 8 of 8 such runs.
