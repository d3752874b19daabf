# An outage published a benchmark that was only for comparison

**Found by** an independent, model-run test of the rewards.

**How it showed.** After 4 s without a network, the curator uploaded a `--schema-from` file, although the validators had a public benchmark of its schema.

**Cause.** `publication.rs` took any failed read for an absence. The client's `Absent` would not have been enough either, because one validator's answer yields it.

**Fix.** The upload needs a quorum that answers `benchmark_unavailable`, or names that very file. Only the first public file of each schema is a candidate.

**Test.** `curator::publication::a_failed_read_publishes_no_benchmark` fails against the binary of 642c637.

**Cost.** While validators name different benchmarks and no f + 1 agree, the curator reports an error instead of replacing them.
