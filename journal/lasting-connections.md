# The bank's side of admission, on lasting connections

## Problem

In release 0.2 a bank opened 31 TLS connections for each submission. They cost two of its four round trips and two thirds of its CPU
time, and in a burst the validators' handshakes competed with their verifiers. HTTP also allows one response per request, but a
validator now votes twice: at once, and after its verdict.

## Decision

`zkpot-submission` has rules B1 to B5 without I/O. One task per validator owns a framed connection, which a submission leases.

| Question | Choice | Why not the alternative |
| --- | --- | --- |
| When is a closed connection replaced? | After 1 to 20 s at random, or at once for a submission. | At once always, a restarted validator would meet every bank's handshake together. |
| How is a dead connection noticed? | By a ping after 15 to 30 s of silence, and by the request's timeout of 10 s. | A probe before each submission, as in 0.2, costs the round trip that the connection is meant to save. |
| Do concurrent submissions share a connection? | No, the second opens its own. | A notice covers only the next frame, and one long proof would delay another's arrival time. |
| What does a 0.2 validator get? | `POST /v1/direct` on the same connection, if ALPN selects HTTP. | A setting or a version query would add a state that can be wrong during the upgrade. |

These alternatives were judged on paper, not built. A connection that a middlebox drops silently, less than 10 s before the deadline,
counts as one failed validator.

## CPU time

`examples/submission_cost.rs` submits 12.5 KB to 31 servers on loopback, with three client threads. For the HTTP rows its servers
were replaced by those of 0.2's example. Each cell is the range of three runs, in ms, until all 31 acks have arrived.

| Connections | Protocol | 7 of 32 cores busy | All cores busy, alternating |
| --- | --- | --- | --- |
| new | HTTP | not run | 20.6–20.8 |
| new | frames | 11.1–11.8 | 17.0–19.4 |
| lasting | HTTP | not run | 6.7–7.6 |
| lasting | frames | 3.6–3.8 | 5.4–6.5 |

Lasting connections alone thus save two thirds, and frames alone a tenth. Of what remains, 40% is the kernel, which on loopback
includes the servers' receive path, 26% is Ed25519 (31 signatures and two batches of 21), 5% is TLS and 3% is the state machine.
The target of 4 ms is met only while the client has cores to itself.

## A slow uplink without standbys

We expected the removal of the standby route to hurt a bank with a long proof and a slow uplink. `workloads/slow-uplink.toml` with 16
banks (35 KB, 20 Mbit/s, 250 ms) gave these ranges of three alternating runs on one loaded machine, in ms. Each release ran under its
own load generator.

| Release | New: median | New: maximum | Connected: median | Connected: maximum |
| --- | --- | --- | --- | --- |
| 0.3 | 1,354–1,360 | 1,384–1,402 | 826–843 | 856–921 |
| 0.2 without a setting | 1,335–1,341 | 1,357–1,398 | 830–844 | 851–901 |
| 0.2 by standbys, as `uplink_mbit_s` selected | 1,293–1,350 | 1,409–1,519 | 784–816 | 858–935 |

One of the last cell's runs failed to start. The roofline of a connected bank is two round trips and 21 uploads of 14 ms, or 794 ms,
plus one verification. The standby route uploaded less, but needed a round trip more, so at this distance the routes tie. Medians on new
connections are 1% above 0.2's; a single run on the idle machine gave 1,339, and we did not find a cause. The modelled uplink sends in
the order of writing, whereas TCP shares it, which would add up to 140 ms to every row. Standbys remain faster where the uplink is
slow and the round trip short (`direct-client.md`).

## Running out of file descriptors

Each submission in flight needs one descriptor per validator. Past the limit, 0.2 reported `unreachable` without a cause. The connection
is retried like any other that failed, and an outcome without a receipt now names `ulimit -n`.

## What we guessed wrongly

We expected the client to shrink. Its sending code grew from about 2,700 lines to 3,300: gateways, polls and routes went, but
witnesses, renewals, the connection's task and the second protocol are longer.
