# A client reused connections that a firewall had dropped

**Found by** an independent, model-run test of the bank's clients.

**Symptom.** After one silent drop, every `submit` of a Python `Bank` got `no_quorum`. Reads failed behind a proxy that allowed the documented 30 s of idleness.

**Cause.** A stream counted as reusable once a request was sent, and each submission reset its ping. HTTP connections were reused for 90 s, and a timeout on one was not retried.

**Fix.** A stream whose request or ping has been unanswered for 2 s gets no further submission. It is not closed while a submission waits on it, because it may hold that submission's arrival time.
HTTP connections are reused for 20 s. A timeout on one closes the validator's other idle connections, and the read is repeated on a new one.

**Tests.** `a_connection_with_an_unanswered_request_or_probe_is_not_reused` and `repeats_an_idempotent_request_if_the_idle_connection_is_silent`.

**Cost.** A handshake after 20 s without a read, and with a validator that is over 2 s behind. The first request on a dropped connection still waits for its timeout.

## The first request on a dropped connection

**Found by** a later independent, model-run test of the bank's clients.

**Symptom.** After one silent drop, `submit` with its default 10 s of retries was refused without a new connection. A Python `Bank` that started 8 s before the deadline missed the round.

**Cause.** A request's timeout exceeded the whole time for retries, and the probe of a stream waited 10 s.

**Fix.** A probe is repeated on a new connection after 4 s. The test is `a_probe_is_repeated_on_a_new_connection_before_the_request_timeout`.

**Cost.** One more handshake with a validator that is silent for 4 s.

**Open: the request.** Replacing a connection after 5 s of silence fixed `submit`, but a model-run test showed that it aborted slow uploads, and counted a slow token's time as silence. It was undone.
Behind a proxy that buffers, the client cannot tell a slow upload from a dropped one. A second connection beside the first would halve a slow uplink.
`tests/known_bugs/clients/silent_drop_costs_the_round.py` shows the bug.
