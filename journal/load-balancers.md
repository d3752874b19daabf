# Validators behind a load balancer

## Problem

A trial of release 0.2 behind HAProxy failed in three ways. A peer connection began with 48 bytes of plaintext and then named the server `zkpot.invalid`, so it could
not be routed by name. The manual asked for source addresses, but a PROXY header broke every handshake. And a client without a notice offered no ALPN.

The options below were compared by reasoning, and only the chosen ones were built.

## The first bytes of a peer connection

The preamble names the dialer's key, so that the listener refuses a non-member before any cryptography. Release 0.2 requires it.

| Option | Result |
| --- | --- |
| Omit the preamble once rules version 3 is active | Rejected. The transport would depend on the ledger, which an empty validator does not have yet. |
| A setting, or a scheme in `peer_address` | Rejected. Every dialer would need it for one operator's balancer, and 0.2 cannot parse a scheme. |
| The preamble first, and TLS after a failure | Rejected. A balancer may hold such a connection, or route it to another service, for ever after the upgrade. |
| **TLS first, and the preamble after a close** | Kept. The key moved into an ALPN entry, as a notice did. Only a link to 0.2 pays, with one more connection and a warning in its log. |

Forcing the fallback gains an attacker nothing: both forms run the same handshake, which negotiates the wire version.

## The PROXY protocol

The crate `proxy-header` parses both versions, and has no dependencies.

| Question | Choice |
| --- | --- |
| Must a trusted address send a header? | No, although the specification advises it. With HAProxy on the same machine, `curl` and Prometheus have its address. A required header would not stop a forgery either: a proxy that sends none passes on the client's own. |
| A header in several segments | It counts as none, and the handshake fails. The specification allows that. Waiting for the rest would leave readable input, for which a round's deadline scan waits. |
| Where the API reads it | On the accepting thread, because the handshake queue needs the source, and a flood must cost the request threads nothing. Only a connection with no input yet waits in a task. |
| [Arrival stamps](arrival-stamps.md) | The header is read beneath the stamps, and its time is never used. The waiting task is observed like any other. Without that, one silent connection from the proxy's address would delay the record by 10 s. |

A TCP health check used to log `refused a peer connection` every 10 s. A connection that closes without input no longer counts.

## Checks

`scripts/check_haproxy.py` runs `deploy/haproxy.cfg` in HAProxy 2.6 before each of four validators, with both header versions and health checks. It rejects every connection without a
known server name or without ALPN, restarts the proxies, and requires a non-member's real address in the log. A second run has two validators and a bank of release 0.2.
The names resolve through a private `/etc/hosts`; nss_wrapper, which we tried first, ended a client during concurrent look-ups.

**Not tested:** the cost under load, other load balancers, and a partition between two proxied validators. There, the keepalives of an inbound connection end at the proxy,
so only the dialer's write timeout of 15 s resets the link.
