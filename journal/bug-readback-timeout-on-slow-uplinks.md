# Readbacks timed out in the queue of a slow uplink

**Found by** an independent, model-run reading of the code.

**Cause.** All validators read a period back at once, and each serves pieces at a quarter of `uplink_mbit_s`. At 10 Mbit/s, 30 pieces of 256 KiB take 25 s, and the timeout was 10 s. A failed readback postpones pruning.

**Fix.** The timeout of a piece includes the time in which the own uplink would serve it to every peer. The peers' uplinks are unknown, so peers that are much slower than the reader can still time out.

**Test.** `the_timeout_covers_the_readbacks_of_all_peers_on_a_slow_uplink` compares the estimate with the pacer. No cluster was run at that rate.
It fails with an estimate of zero. It does not cover the use of the estimate in the timeout.

**Cost.** At such a rate, a read that lacks shards fails that much later.

**Tried and undone.** Each failed readback of a period doubled the timeout of its next one, up to 120 s. A validator then pruned beside a peer that took 11 s for a piece. But an independent, model-run test showed that one peer
with a hung shard file then occupied every other validator's only archive job: in one run, a deleted shard was not written again within 150 s, against 19 s before. A late repair is worse than a late pruning.
A fix needs readbacks on a thread of their own, or the peers' rates in their inventories. `the_timeout_covers_the_readbacks_from_a_peer_with_a_far_slower_uplink` is the expected failure.
