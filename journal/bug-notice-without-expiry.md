# A notice never expired

**Found by** an independent, model-run test of the validator's API.

**Symptom.** A proof that was first sent 12 s after the deadline was paid. A handshake or a body could also time out while it waited in a saturated validator.

**Cause.** The 2 s bounded only how long the closing of a round waits for a notice. The stamp ignored its age, and the timeouts counted all elapsed time.

**Fix.** Each socket sums its client's delay: the time from when its task became idle until the kernel received the next input. The timeouts of a handshake, a frame and a request count only that.
A pause of over 2 s ends a notice, and any other delay beyond 2 s postpones it. Ending it after 2 s in all was rejected, because a long proof on a slow uplink would then be late although
its upload began well before the deadline.

**Tests.** `a_notice_lapses_if_its_client_pauses_or_trickles_the_request` and `a_handshake_does_not_time_out_while_the_api_threads_are_blocked`.

**Cost.** A few readings of the clock for each read of a socket.

**Stalls.** A second model-run test kept a notice alive on a long poll. Ending the notice after a poll of over 2 s did not suffice: a third one used eight pipelined polls of 1.9 s, and responses that it
did not read, and was paid for a proof that it first sent 12 s late. While a connection reads nothing, input that is already there hid all later pauses, and each pipelined request began a new allowance.
The socket now counts every *stall*: time in which its task awaits no input, or its send buffer is full. Only the wait for the replica's queue is exempt. A stall is charged to the notice whenever the input arrived,
and a notice that is read after a stall counts from its end. So a notice that is pipelined behind a request which waits is later than before.
`a_notice_lapses_during_a_long_poll` and `a_notice_lapses_behind_short_polls_and_unread_responses` show it.

**Uploads.** The timeouts of a benchmark's upload still counted all elapsed time. They now count only the client's delay. `an_upload_does_not_time_out_while_the_api_threads_are_blocked` shows it.

**Not changed.** A stranger's queued handshakes can still delay a record by up to the settlement interval, which the protocol allows. Until a handshake ends, a stranger's ClientHello with a notice cannot be told from
that of an on-time member behind the same address, so any shorter wait would make that member late.
Skipping the connections that have no notice would not help, because a stranger can send any notice. Signing it would put a signature check of the same cost as the handshake in its place.
A MAC under a key that the bank and the validator share would be cheap, so a fix is possible. But it needs a new notice format, and helps only once no bank sends the present one.

**Attempt.** A round waited at most 2 s for a socket's unprocessed input. The record then came within 3 s, but both tests `blocked_api_threads_make_no_submission_late_on_*` lost all four of their on-time submissions. It was undone.

`a_round_does_not_wait_for_the_queued_handshakes_of_strangers` is the expected failure, and passes without the stranger. Its predecessor also failed without one, because it made the clock jump, which delays a record by itself.
