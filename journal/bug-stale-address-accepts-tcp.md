# A stale address that accepted TCP hid a peer

**Found by** an independent, model-run reading of the transport.

**Symptom.** None was observed. If a peer's name also has the address of another service, and that one accepts connections sooner, every handshake would go there and fail.

**Cause.** The addresses of a host race only up to the TCP handshake.

**Fix.** After a failed TLS handshake, a validator tries up to seven other addresses of the host in turn.

**Test.** `tries_the_other_addresses_of_a_host_after_a_failed_handshake`.

**Clients** had the same mistake, and counted such a validator as unreachable. After a handshake has failed, or stalled for 2 s, a client races whole handshakes to up to eight addresses of that host. A failed one is repeated that way at once.
A stalled one is not, because a second connection could overtake the one that holds the earlier notice; the next connection races. The test is `tries_the_other_addresses_of_a_host_after_a_failed_or_stalled_handshake`.

**Cost.** From then on, that client sends a ClientHello to each address of the host.
