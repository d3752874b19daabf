# Readbacks timed out in the queue of a slow uplink

**Found by** an independent, model-run reading of the code.

**Cause.** All validators read a period back at once, and each serves pieces at a quarter of `uplink_mbit_s`. At 10 Mbit/s, 30 pieces of 256 KiB take 25 s, and the timeout was 10 s. A failed readback postpones pruning.

**Fix.** The timeout of a piece includes the time in which the own uplink would serve it to every peer. The peers' uplinks are unknown, so peers that are much slower than the reader can still time out.

**Test.** `the_timeout_covers_the_readbacks_of_all_peers_on_a_slow_uplink` compares the estimate with the pacer. No cluster was run at that rate.

**Cost.** At such a rate, a read that lacks shards fails that much later.
