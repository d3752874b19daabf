# A starting validator refused its peers

**Found by** the HAProxy check, whose logs had `is not a peer's` for a correct peer's key.

**Cause.** The transport accepted connections before the replica had named its peers.

**Fix.** They wait in the listen queue until the first call of `set_peers`, which is the replica's first effect.

**Test.** `refuses_no_connection_before_it_knows_its_peers` in `zkpot-transport`, which was an expected failure. It costs nothing.
