# Health checks counted as a flood

**Found by** an independent, model-run review of the [order of eviction](bug-eviction-order.md). After 300 `GET /health`, a pause of two validators with 1,024 descriptors cost 134 to 183 of 600 banks their round. After 20 it cost none.

**Cause.** The count of handshakes that proved no member fell only with members' handshakes, and agents keep their streams. So any monitored validator eventually assumed a flood for good.
It then evicted banks instead of leaving them in the listen queue, and postponed no spare.

**Fix.** 16 failures expire each second (`http/flood_detector.rs`). The rate must be below the 32 a second at which one address may replace its own connections, or that flood would go unrecognized.

**Test.** `http::flood_detector::tests`.

**Cost.** No format or protocol changes. Non-members that sustain over 16 handshakes a second more than the members still count as a flood.
