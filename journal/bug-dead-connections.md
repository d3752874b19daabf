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

**Fix.** A probe is repeated on a new connection after 4 s. The test is `a_probe_is_repeated_on_a_new_connection_before_the_request_timeout`, which fails without that repetition.

**Cost.** One more handshake with a validator that is silent for 4 s.

**The request: a failed first fix.** Replacing a connection after 5 s of silence fixed `submit`, but a model-run test showed that it aborted slow uploads, and counted a slow token's time as silence. It was undone.

## Spare connections

Behind a proxy that buffers, the client cannot tell a slow upload from a dropped one, and a second upload to every validator would halve a slow uplink.

**Fix.** After 4 s of silence the client opens spare connections, one every 250 ms, and repeats the request on the first that connects. The original stays open. If the repetition is answered first, the
original is dead, and all silent validators get a repetition. If the original is answered first, the spare connection is closed. Handshakes are repeated likewise. The delay restarts with each first signature, so a slow token does not count.
Within 2 s of the deadline only a successful response replaces the original, which may hold an on-time arrival. A repetition has the same bytes, so it needs no signature and is no further transaction.

**Rejected.** A ping before each request shows only a drop before the upload, and adds a frame to every request. Progress frames from the validator need a new stream protocol.

**Tests.** `a_request_on_a_dropped_connection_is_repeated_on_a_spare_one`, `a_dropped_handshake_is_repeated_on_a_spare_connection`, and `a_slow_upload_is_not_aborted_and_is_repeated_to_one_validator_at_most`
for uploads of 3 to 10 s. The last one caught a draft that started a second trial as soon as the first had lost.

**Cost.** An upload of over 4 s carries one more copy of the proof, and some handshakes. Each spare connection that is accepted, and unanswered after 2 s, therefore extends the timeouts by 10 s divided by the number of validators. The deadline does not move.
A lying validator can swallow the trial, which restores the wait of 10 s, or answer only the trial, which doubles the rest of a slow upload. A drop between an unverified vote and its verdict also waits 10 s.
Rules versions 1 and 2 get no repetitions, because a refusal on one connection would not show what became of the other request.
The expected failures are `a_connection_that_is_dropped_after_an_unverified_vote_is_replaced_before_the_timeout` and `a_dropped_connection_is_replaced_before_the_request_timeout_in_rules_version_2`.

## Reads before the upload

**Found by** an independent, model-run test of the spare connections.

**Symptom.** After one silent drop during its read of the configuration, the first `submit` after a key rotation was refused. A drop during the read of a holdout's record did the same.

**Cause.** Only streams had a second attempt. An HTTP read on a new connection had none, and its connect timeout of 20 s exceeded the command's 11 s.

**Fix.** A GET whose response has not started after 3 s, plus any long poll, is repeated on a second connection, and the first answer counts. That connection tries a host's other addresses if the handshake has stalled.
Whole records, states and chunks of benchmarks are not repeated, because a validator may take longer to prepare them. No timeout has changed.

**Tests.** `repeats_a_read_on_a_second_connection_unless_its_response_has_started`, and the scripts in `tests/faults/clients`.

**Cost.** A validator that is over 3 s slow gets one more handshake and request for each read.

**Open.** `a_validator_that_ignores_the_repetition_does_not_delay_the_others` is the expected failure for a swallowed trial. A trial with f + 1 validators would fix it, but adds that many proofs to every slow upload.

## A repetition is a retry

An existing fault script showed that spare connections ignored `--retry-seconds 0`. None is now opened or used once that time is over, as `no_spare_connection_is_opened_after_the_retry_timeout` checks.

## A drop just before the deadline

**Found by** an independent, model-run test of the spare connections.

**Symptom.** After a silent drop in a round's last 4 s, `submit --model` ended with `no_quorum`, although all validators were healthy, and did not prove again.

**Cause.** The repetitions were refused as `late`. Those refusals were discarded, because the originals might have been on time, so the outcome named only the silence.

**Fix.** If f + 1 validators have refused a repetition as `late`, a refusal with `no_quorum` gets the code `overloaded`, which after the deadline means proving again. Only the code and the message change.

**Test.** `a_drop_before_the_deadline_is_no_missing_quorum_if_the_repetitions_are_late`.
