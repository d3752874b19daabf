# Retired validators did not serve the public benchmarks of old rounds

**Found by** an independent, model-run test of storage on release 0.3.

**Symptom.** After all validators were replaced, the new ones never wrote the shards of a period with an earlier public benchmark. Its rounds could not be audited, and pruning stopped.

**Cause.** A shard waits for the public benchmarks of its period, but the link to a retired validator dropped every message about a benchmark.

**Fix.** That link carries the member's requests for benchmarks and their replies. It still drops the retired validator's own requests, so that one gets no new holdout.
Every holder of a shard thus also supplies its period's benchmarks, and the margin covers them. There is no cost, and no new message.

**Test.** `retired_validators_serve_the_public_benchmark_that_a_shard_waits_for`.
