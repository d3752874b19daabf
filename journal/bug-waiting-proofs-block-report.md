# Proofs that awaited a benchmark delayed the previous round's report

**Found by** an independent, model-run test of the API.

**Symptom.** Invalid proofs for a round without its benchmark kept every validator from reporting the previous round for 40 s, with a settlement interval of 15 s.

**Cause.** No admitted transaction was fetched while half of `max_pending_proof_bytes` awaited a verdict, and no verifier can drain proofs that await a benchmark.

**Fix.** Fetched transactions always have a sixteenth of that limit, whatever the clients' proofs occupy.

**Cost.** Up to 32 MiB more memory.

**Test.** `proofs_that_await_a_benchmark_do_not_delay_the_fetch_of_an_admitted_transaction`.
