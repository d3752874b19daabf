# A slow token made submissions fail or hang

**Found by** an independent, model-run test of the bank's clients.

**Symptom.** With 31 validators and 100 ms per signature, an agent never recovered from a partition of 12 s. With 200 ms, `submit` was refused although all validators were healthy.

**Cause.** Every 2 s the bank signed a renewal for each voter. Once that took 2 s, it did nothing else. Its own signatures also counted toward `--retry-seconds`.

**Fix.** A renewal has the same bytes each time, so it is signed once. Each of the first vote requests extends the submission's timeouts by three times the duration of its signature:
for the handshake, the request and the renewal.

**Tests.** `the_renewal_of_a_vote_is_signed_once` and `the_time_of_signing_does_not_count_toward_the_timeout`.

**Cost.** With a slow token, a submission that fails takes longer to say so.
