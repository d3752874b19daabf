# A restart of a benchmark's only holder stalled its transfer

**Found by** an independent, model-run test of recovery.

**How it showed.** The validator that had received an upload restarted while its peers fetched the compressed file. 45 s later they still lacked it. It was a race.

**Cause.** A start tried the compression once, possibly before the file's summary was read, which it requires. Requests for compressed blocks then got no reply.

**Fix.** The exchange reads the summary first, and a request for a compressed block starts a missing compression.

**Test.** `each_start_compresses_the_scheduled_benchmarks_without_a_request` restarts eight times. Its first version had files below 1 MiB, which are never compressed, and failed with the fix too. There is no cost.

## Not fixed: the audit of pruned rounds over a slow uplink

A validator was changed to answer `overloaded` after 25 s of a reconstruction, which clients repeat, instead of letting their 30 s pass. The finder's script could not run on the loaded machine, so the change was not kept.
It would also leave the hedging, by which all validators restore the same rounds.
