# Audit speed

## Problem

Release 0.1 fetched one transaction per request, 64 at a time, and verified each proof alone, one round after another. The target
was four times its speed, also at an 80 ms round trip, while every rewarded proof stays on curve25519-dalek.

That rule sets the roofline. With 600 banks, 60 proofs of a round are rewarded. On Zen 5, a profile of two rounds minus a profile
of one gave 0.66 CPU s per round, nearly all of it in the verifier, against about 2.9 in 0.1. So about 4.4 times is the limit, and
the tables (1.5 CPU s per process) keep a short audit below it.

## Results

`experiments/audit/measure_audit.py` on ten rounds of 600 proofs; wall seconds of three alternating runs. The proxy delays bytes and
the TCP handshake, but does not model congestion control.

| Machine and ledger | Cores | Source | 0.1 | Now | Ratio of medians |
| --- | --- | --- | --- | --- | --- |
| Zen 5 at a load average of 30 to 180; 4 validators; each release's own proof version | 4 | loopback | 15.9, 11.8, 11.7 | 3.1, 2.8, 4.3 | 3.8 (CPU time 4.3) |
| | 4 | 80 ms | 20.4, 15.7, 15.9 | 4.0, 4.1, 4.4 | 3.9 (4.6) |
| | 4 | export | 14.4, 10.6, 12.1 | 2.8, 2.9, 3.6 | 4.2 (4.8) |
| Zen 3 without AVX-512; 31 validators; proof version 1 for both | 4 | loopback | 14.7, 16.3, 20.0 | 6.2, 7.1, 6.6 | 2.5 |
| | 4 | 80 ms | 19.4, 19.4, 23.5 | 6.6, 8.6, 7.5 | 2.6 |
| | 4 | export | 14.5, 20.6, 19.9 | 6.3, 6.8, 6.5 | 3.1 |
| | 32 | loopback | 2.9, 3.2, 4.3 | 1.6, 2.2, 1.6 | 2.0 |
| | 32 | 80 ms | 11.9, 12.9, 12.8 | 3.1, 3.2, 2.6 | 4.1 |
| | 32 | export | 2.7, 4.4, 3.5 | 1.4, 1.9, 1.4 | 2.5 |

In one Zen 5 run at 80 ms, one of the four proxies could not bind its port.

The target is about met with AVX-512, and missed with AVX2. There the four cores are 96% busy, and an export takes as long as the
network, so only the verifier can gain more. Proof version 2 was not measured on that machine.

## Changes

| Change | Effect |
| --- | --- |
| Pages of transactions, and downloads, replay and verification that overlap | With all proofs still on dalek, two rounds at 80 ms took 3.1 s instead of 6.2. |
| Unrewarded proofs in batches on the fast backend | The same two rounds took 3.2 CPU s instead of 6.7. |
| Dalek batches of 32 instead of 8, and one warm-up per verifier instead of per proof | 1.02 and 0.90 CPU s per round became 0.84 and 0.92 on two ledgers, which is within the noise. |
| Pages start with 2 transactions instead of 8, and adapt to take 0.5 s | At 10 Mbit/s, 19.9 s instead of 22.7; 0.1 takes 19.0. The likely cause is that slow first pages were hedged. |

The first, second and last row are single runs. A rewarded proof is verified only on dalek: the fast backend would add time, and could not
change a payment.
