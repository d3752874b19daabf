# `genesis restore` dropped the public benchmark in force

**Found by** an independent, model-run test of disk faults and repairs.

**How it showed.** After a newer schema had begun, the restored chain had no benchmark until the next scheduled one, and the command said nothing.

**Cause.** A benchmark's schema follows from its first round. The restored one begins in round 1, which had the newer schema, so it was filtered out.

**Fix.** Round 1 keeps the benchmark's schema, and the newer one begins in round 2.

**Test.** `keeps_the_public_benchmark_in_force_after_a_newer_schema_has_begun` fails without the fix.

**Cost.** In that case, models of the newer schema can be registered only from round 2, and release 0.3 derives another genesis from the same export.
