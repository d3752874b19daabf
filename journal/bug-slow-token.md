# A slow token made submissions fail or hang

**Found by** an independent, model-run test of the bank's clients.

**Symptom.** With 31 validators and 100 ms per signature, an agent never recovered from a partition of 12 s. With 200 ms, `submit` was refused although all validators were healthy.

**Cause.** Every 2 s the bank signed a renewal for each voter. Once that took 2 s, it did nothing else. Its own signatures also counted toward `--retry-seconds`.

**Fix.** A renewal has the same bytes each time, so it is signed once. Each of the first vote requests extends the submission's timeouts by three times the duration of its signature:
for the handshake, the request and the renewal.

**Tests.** `the_renewal_of_a_vote_is_signed_once` and `the_time_of_signing_does_not_count_toward_the_timeout`.

**Cost.** With a slow token, a submission that fails takes longer to say so.

**A second cause.** A later model-run test saw `submit` take 53 s now and then, at 280 ms. Only the overall limits were extended. A handshake or request still timed out after 10 s while its answer waited
behind the signatures for other validators, and its repetition cost further ones. The extension now also covers what is in flight. The test is
`the_time_of_signing_does_not_count_toward_the_timeout_of_a_handshake_or_request`.

| Signature | Before | After |
| --- | --- | --- |
| 280 ms | 28.5 to 30.1 s, 99 to 106 signatures (four runs) | 31.4 s, 109 signatures |
| 330 ms | 37.7 s, 109 signatures | 37.2 s, 111 signatures |
| 400 ms | 80.5 s, 195 signatures | 45.5 s, 112 signatures |

Each other figure is one run, with 31 validators on three shared cores. The 53 s did not recur at 280 ms.
