# A rolling rebuild lost released benchmarks, and their index by schema

**Found by** independent, model-run tests of disk faults and of the operator's tools.

**Symptom.** All validators were emptied one at a time. The second of two future public benchmarks was then gone, so its rounds admitted nothing. The first was still
stored, but `benchmark fetch --next-schema` did not find it.

**Cause.** A validator fetched only the current and the next entry of the schedule. Only uploads and configured files were indexed by schema.

**Fix.** It fetches every scheduled public benchmark, and checks one of the later files each minute. A download or a check indexes a file whose schema has no benchmark.

**Tests.** `every_scheduled_public_benchmark_is_fetched_and_repaired_and_its_damage_is_counted` and `a_benchmark_from_a_peer_is_found_by_its_schema`.

**Cost.** One query to each peer every 5 s for each scheduled public benchmark that has not been released.

**Unscheduled benchmarks.** The ledger names only the schema of a benchmark that a curator publishes without a schedule, so a rebuilt validator had no digest to ask for, and still lost it.
It now asks its peers for the benchmark of the current and the next schema, and fetches the one that more than f current validators name. The request is that for chunk 0 of the schema's digest, which older
releases ignore, so the wire version is unchanged. With a poll alone, a rolling rebuild on real processes still lost it in one of three runs, because a rebuild began before the next poll. A validator therefore also announces each new entry.

`the_unscheduled_benchmark_of_the_next_schema_is_fetched_from_peers_and_repaired` and `the_unscheduled_benchmark_of_the_next_schema_survives_a_rebuild_of_every_validator` fail without the fix.
The second waits for the benchmark on each rebuilt validator, so it does not cover the announcement. The fix costs one request to each peer every 5 s while a schema has no benchmark.

**Open: peers of release 0.3.** They ignore that request, so no more than f validators name the benchmark while the others are rebuilt into this release one at a time, and it is lost.
`tests/known_bugs/history/rebuild_beside_old_release_loses_benchmark.py` shows it. An upgrade keeps the data directories, and does not trigger it. On real processes, restarting the curator published the benchmark again.
No message of 0.3 maps a schema to a digest, and trusting fewer than f + 1 answers would let one validator invent the rows. Asking the peers' HTTP API would make validators clients of each other, which was not built.
