# One validator that repeated a false response cost a bank its round

**Found by** an independent, model-run test of clients against a lying validator.

**Symptom.** `submit` was refused after 12 s, and used 1.7 GiB.

**Cause.** A stream accepted any number of responses to one request. They entered one unbounded queue with the other validators' responses, and each was verified.

**Fix.** A request gets at most one unverified vote and one final response. A stream is closed once the validator has sent over three frames for each of the client's.

**Tests.** `a_stream_that_repeats_its_responses_is_closed`.

**Cost.** None.
