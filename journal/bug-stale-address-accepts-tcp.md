# A stale address that accepted TCP hid a peer

**Found by** an independent, model-run reading of the transport.

**Symptom.** None was observed. If a peer's name also has the address of another service, and that one accepts connections sooner, every handshake would go there and fail.

**Cause.** The addresses of a host race only up to the TCP handshake.

**Fix.** After a failed TLS handshake, a validator tries up to seven other addresses of the host in turn.

**Test.** `tries_the_other_addresses_of_a_host_after_a_failed_handshake`.

**Not changed.** A client does not do that. It counts such a validator as unreachable, and uses the others.
