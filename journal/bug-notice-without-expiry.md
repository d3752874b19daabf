# A notice never expired

**Found by** an independent, model-run test of the validator's API.

**Symptom.** A proof that was first sent 12 s after the deadline was paid. A handshake or a body could also time out while it waited in a saturated validator.

**Cause.** The 2 s bounded only how long the closing of a round waits for a notice. The stamp ignored its age, and the timeouts counted all elapsed time.

**Fix.** Each socket sums its client's delay: the time from when its task became idle until the kernel received the next input. The timeouts of a handshake, a frame and a request count only that.
A pause of over 2 s ends a notice, and any other delay beyond 2 s postpones it. Ending it after 2 s in all was rejected, because a long proof on a slow uplink would then be late although
its upload began well before the deadline.

**Tests.** `a_notice_lapses_if_its_client_pauses_or_trickles_the_request` and `a_handshake_does_not_time_out_while_the_api_threads_are_blocked`.

**Cost.** A few readings of the clock for each read of a socket.

**Long polls.** A second model-run test kept a notice alive on a long poll, during which input is not read, so that no pause was charged. A long poll of over 2 s now ends the notice.
`a_notice_lapses_during_a_long_poll` shows it.
