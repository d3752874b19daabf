# Length prefixes evicted a processor's batches

**Found by** an independent, model-run test of connections. 336 banks each sent only the length prefix of a 200 KB frame, and all 64 banks of a correct processor lost the round.

**Cause.** A request reserved its declared length before its first byte, and a full budget evicted the owner with the most bytes. That was the processor, with a batch of 260 KB.

**Fix.** A request's buffer starts at 4 KiB and doubles as bytes arrive, on streams and over HTTP (`http/reception.rs`). Every 16 KiB renew its reservation. Up to four longest requests, all clients count as equal,
so the request that has stalled longest is evicted. To displace an upload, others must really send the whole budget of 64 MiB, or half of it, while that upload sends under 16 KiB.

Weighting a processor by its sponsors was rejected, because it has none before its first batch.

**Test.** `http::reception::tests::a_long_request_outlasts_shorter_ones_that_stall_or_trickle`. In the original case the receipts now take 0.14 s, as without the prefixes.

**Cost.** A buffer's growth copies at most its length once more. It was not measured.
