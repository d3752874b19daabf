# Readbacks timed out in the queue of a slow uplink

**Found by** an independent, model-run reading of the code.

**Cause.** All validators read a period back at once, and each serves pieces at a quarter of `uplink_mbit_s`. At 10 Mbit/s, 30 pieces of 256 KiB take 25 s, and the timeout was 10 s. A failed readback postpones pruning.

**Fix.** The timeout of a piece includes the time in which the own uplink would serve it to every peer.
The peers' uplinks are unknown, so each failed readback of a period also doubles the timeout for its next one, from 10 s up to the 120 s that a partly arrived reply gets.
By the same arithmetic, that covers 31 validators down to an `uplink_mbit_s` of 3. Validators with less must not configure a much higher rate than their peers.

**Test.** `the_timeout_covers_the_readbacks_of_all_peers_on_a_slow_uplink` compares the estimate with the pacer. No cluster was run at that rate.
In `prunes_although_a_peer_needs_longer_than_the_first_timeout_for_a_piece`, a peer takes 11 s for a piece. Each test fails without its part of the fix.
The first covers the estimate, and not its use in the timeout.

**Cost.** At such a rate, a read that lacks shards fails that much later. If a period cannot be secured without a peer that lists its shard and sends nothing,
each attempt occupies the archive job for up to 120 s instead of 10 s. Such a peer could already do that with a partial reply.
