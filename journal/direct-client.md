# The bank's side of direct admission

[direct-admission.md](direct-admission.md) has the validators' side. Unless it says otherwise, every time here is from one shared
32-core machine at a load average of 35 to 115, so differences of under a tenth mean little.

## Problem

An attempt died with its gateway, so [the client probed and hedged](client-failover.md). The hedges fed a spike: 11 attempts per
submission in `spike-12000`. A gateway that swallowed attempts blocked `submit` for 20 s despite `--retry-seconds`, and the agent
skipped rounds meanwhile (B5).

## Design

`SubmissionMachine` has no I/O, so the simulator runs it. Its tests put 10 of 31 validators through 17 faulty behaviours at 80 ms,
and the receipt takes exactly four round trips in each.

- **One request in flight per validator.** The certificate waits for that validator's vote. A second connection would cost a
  handshake and gain nothing in the worst case, where 21 correct votes are needed anyway.
- **One batch per quorum.** 21 signatures take 293 µs together and 508 µs alone. After one failed batch each is checked alone, so
  ten false ones cost one batch, not ten. The connection names the signer.
- **Refusals count per token.** A request that lost its connection may be processed after its retry was refused.
- **The record settles the rest.** With ten stalling recipients, rule B3 can never say `refused`. After q refusals in a closed round
  the client reads the final record, so a late submission needs no timeout either.
- **A reason that makes the bank give up needs f + 1 validators.** Otherwise ten liars choose it when the others are unreachable.

The machine has seven constants (`admission/schedule.rs`, `options.rs`), the connections five, and the command line two. None of the
timers runs before a receipt while a quorum answers.

## Direct against standby

`Route::Standby` uploads to f + 1 validators, of which one forwards at once. With 31 validators, no fault, 80 ms on every link, new
connections and 16 banks, one run per cell gave these medians (maxima) in ms:

| Proof | Uplink, Mbit/s | Direct | Standby |
| --- | --- | --- | --- |
| 12.5 KB | 1,000 | 357 (394) | 441 (464) |
| 12.5 KB | 100 | 368 (407) | 422 (442) |
| 12.5 KB | 10 | 593 (597) | 440 (465) |
| 48 KB | 1,000 | 359 (382) | 444 (487) |
| 48 KB | 100 | 446 (480) | 465 (493) |
| 48 KB | 10 | 1,460 (1,479) | 501 (544) |

The modelled uplink sends in the order of writing, which flatters standby: TCP would share it among the eleven uploads. Standby also
waits 1 to 2 s when its first gateway stalls, and a liar can always answer first. So direct is the default up to 64 KiB, about
where it breaks even at 100 Mbit/s, and standby beyond. Neither is a pure loser. The client does not know its uplink, so a bank on
10 Mbit/s gets the slower route, and must start that much earlier.

## What was wrong at first

| Guess | What happened | Now |
| --- | --- | --- |
| Standby needs only f + 1 handshakes. | The simulator lost 7 on-time submissions in 20,000 seeds: silent validators were replaced after 500 ms, and on time means 400 ms. | It probes all, and uploads to the first f + 1 that answer. The first-choice gateway is gone. |
| f + 1 `late` before the local deadline prove a slow clock. | In 4 of 5,000 seeds a last retry met clocks that were 20 ms fast. | Only first attempts count, and only if refused 400 ms early. |
| Polls, retries and fallbacks are too cheap to matter. | Behind one slow validator, a bank polled the other 20 in each interval, reconnected to the dead ones, and asked for gateways. | One poll per interval, and the rest only without a quorum. With one of 21 validators 12 s behind, the extra requests are 9 polls. |
| Two health checks a second keep a connection fresh while the bank proves. | On 31 machines, 4,800 banks' checks saturated the validators before the spike began. | One handshake. An answer counts as recent for 2 s, and after that there is one check. |

The price of the last row is that a partition which starts in those 2 s yields `unknown` instead of `no_quorum`, until the record
settles it. The price of the third is that a bank which reaches fewer than q correct validators may poll ten liars in turn first.

A bank gets its receipt from one validator of this release among those of 0.1, through the route for a single gateway. A cluster of only
0.1 would need the old route's code, so it gets an error.

## Round trips

TCP's initial window is ten segments, or 14,480 bytes at an MTU of 1,500. Written separately, the client's certificate and `Finished`
take one segment, and a request with a 12.5 KB proof takes ten more, of which the last would wait for a round trip. `CorkedStream`
joins them in one write. That needed hyper's connection API in place of reqwest, as did rule B1. This is by arithmetic and a test of
the writes' lengths; it was not measured on a link with that MTU and a delay. A proof of over about 13 KB pays that round trip anyway.

`submit --model` proves under the stored configuration while it connects and synchronizes, and starts again if that has changed.

## CPU

The least of 3,000 timings, in µs: X25519 52, TLS signature 16 and its check 24, the attempt's signature 16. For 31 validators and
two batches that is 3.9 ms of curve arithmetic. The prototype measured 0.1 ms for a plain TCP connection with two exchanges, so the
roofline is about 7 ms on a free core. `examples/submission_cost.rs` measures 13 ms on this loaded machine. The first profile had 37%
in cryptography, 28% in the kernel, 16% in libc, mostly its allocator, and 4% in our code.

| Change, by itself | Result | Kept |
| --- | --- | --- |
| AES-128 with SHA-256 in place of AES-256 with SHA-384 | both sides of a handshake: 266–279 to 243–249 µs | yes |
| Handshake signatures on dalek in place of ring | check 38 to 24 µs, signature 20 to 16 µs | yes |
| `TCP_QUICKACK` off | 17.9 to 16.9 packets per connection; with the row above, 13.0–15.1 to 12.9–13.2 ms | yes |
| All requests in one task (`experiments/direct-client`) | 16.5–18.1 to 15.3–17.7 ms, but a lone receipt 6–17 to 16–24 ms | no |
| mimalloc, on top of that | 15.3–17.7 to 14.5–15.7 ms | no: within the noise, and the program's choice, not a library's |

## As a user runs it

Seven validators on loopback without TLS, the card data and a 30-16-1 model; the median (range) of five alternating runs in ms, with
the process's start and the proof. On loopback there is no round trip to save, and none of the differences is outside the noise.

| Command | 0.1 | Now | 0.1, two paused | Now, two paused |
| --- | --- | --- | --- | --- |
| `submit --submission` | 29 (28–85) | 42 (31–111) | 103 (34–115) | 90 (56–105) |
| `submit --model` | 431 (225–645) | 514 (259–592) | 535 (431–605) | 520 (425–538) |
| `agent`, to the first receipt | 364 (250–495) | 236 (213–536) | 448 (430–497) | 430 (399–559) |
