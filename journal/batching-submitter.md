# The submitter of a batch

**Problem.** A processor that hosts thousands of banks sent each transaction by itself. With 100 validators that is 300 frames, 100 signatures and 134 signature checks, or 16 to 19 ms of CPU time.
The largest processor of the spike starts 1,000 a second. Overload also fed itself: beside one slow validator, timeouts and retries opened 255,000 connections instead of 36,000, and lost 7,014 of 12,000 transactions.

**Decision.** One state machine submits a batch, and a lone bank's transaction is a batch of one. It has no timeout for a silent validator. [Section B](../docs/protocol.md#b-the-bank) has the rules.

## Overload adds no work

| Before | Now | Why |
| --- | --- | --- |
| A silent connection was closed after 10 s, and the proof sent again. | The machine waits. Only the connection layer replaces a dead connection. | The machine cannot tell a dead connection from a backlog, and a repetition lengthens the backlog. |
| Retries came every 125 ms near the deadline. | The first comes after 125 ms, and later ones at least 1 s apart. One more comes just before the deadline. | The fast first retry keeps a reset cheap. The last one is timed by the failed request's latency. |
| A voter got the proof again after a reconnect. | It gets the header alone, or under older rules only renewals. | It stores the proof. |
| A poll that came late acted on an expired timeout first. | The driver handles all queued responses first. A poll that is over 100 ms late postpones the timeout by up to 1 s, three times at most. | A starved host reads its sockets as late as its timers. |

A validator that becomes available between two retries is now found up to 1 s later. Under rules version 3, a voter that restarts no longer keeps the round open for that vote; the other voters do.

**Failed first.** Renewals got one timer for each validator, which started with the request. Behind a queue of handshakes, each vote then arrived with its renewal already due, just before the certificate.
That extra request lost 8 of 100 submissions in the simulator. The timer now starts with the vote.

**Rejected.** After a reconnect, a renewal could reopen the vote at a restarted validator. But a renewal proves no authorization, so anyone could displace other banks' open votes.

## One machine for 64 members

| Option | Work for one response | Verdict |
| --- | --- | --- |
| One machine for each member, and a layer that merges their requests | members × validators | Rejected on paper: a disclosure concerns all members, so they are not independent. |
| One machine that loops over members | members × validators | Rejected on paper: 6,400 steps for each of 200 responses. |
| Each validator's phases are bitmaps of members | validators | **Built.** It takes 2 to 3% of the client's time at any batch size. |

Thresholds use bit-sliced counters: nine words hold a counter for each of the 64 members. A request's members share one record of its answers, which splits only when an answer distinguishes them.
All validators' requests share one list of headers, and each is encoded as its connection accepts it.

## When a member is refused

A vote names several members, so the certificate of one discloses votes for the others. With f liars' votes, those could certify a member that was reported as refused.

| Rule | Result |
| --- | --- |
| Report a refusal at once, and then disclose nothing more | The exhaustive model loses another member's receipt to one late or over-limit member. |
| Any disclosed vote makes all its members `unknown` | One liar whose vote includes every member turns each refusal into `unknown`. |
| Wait until the other members are certified or have failed, and allow f disclosed signers | **Built.** f disclosed votes and f liars' votes are no quorum. |
| Also refuse at once if q validators have refused, and ignore their later votes for that member | Not built or modelled. It would only spare a refusal the wait for a slow member. |

So a slow member delays no receipt, but it can delay another member's refusal. An invalid proof is refused at once, because it cannot get f + 1 verdicts. A member with over f disclosed votes is settled by the record.

Calls share a batch only if their timeouts are within 250 ms of each other. With one timeout for each member, the first to expire on the minority side of a partition would be `unknown` instead of refused.

**Two bugs of the first version.**

- After the round was final, validators answered `outcome_unknown` for a member that an earlier batch had recorded, and the machine ended with `late`. The simulator found that in 7 of 5,000 seeds. f + 1 such answers now leave the member to the record.
- A certificate has one vote of each signer, but a validator's votes on two requests can be disjoint. Choosing the vote with most members could then find no certificate although each member had q votes. The machine falls back to one member.

Liars can also add one member with each vote, which would cost every validator 64 certificates. Certificates that leave members behind are therefore 20 ms apart, and a signer keeps at most two votes for each request.

## Measurements

`examples/submission_cost.rs` in `zkpot-client` submits to 100 TLS servers on loopback that sign at once. Client and servers share three cores of a busy Zen 5 virtual machine.
CPU times are the client's for one submission, and include the kernel's delivery to the server. Equal runs differ by up to 20%.

| Sender | Proof | Rate a second | CPU time | Frames | Bytes sent |
| --- | --- | --- | --- | --- | --- |
| Lone bank, before, six runs | 17 KB | 20 | 16.4 to 19.4 ms | 300 | 2.2 MB |
| The same with the new machine and shared streams, six runs | 17 KB | 20 | 15.3 to 18.4 ms | 300 | 2.2 MB |
| The same without separate notices, three runs | 17 KB | 20 | 15.0 to 16.9 ms | 300 | 2.2 MB |
| Lone bank on new connections, before and after, three runs each | 17 KB | 8 | 44 to 48 ms; 44 to 45 ms | 200 | 2.2 MB |
| Processor, before | 17 KB | 40 | 18.3 ms | 300 | 2.2 MB |
| Processor | 17 KB | 200 | 4.0 to 4.4 ms | 82 | 1.9 MB |
| Processor, 5,000 calls at once | 17 KB | | 1.3 ms | 8 | 1.7 MB |
| Processor | 200 B | 1,000 | 0.9 to 1.0 ms | 19 | 105 KB |

The short proofs stand for headers alone, because three cores cannot encrypt and decrypt 1.7 GB a second. The process's peak memory was 174 MB with 500 calls at once and 274 MB with 5,000, without their proofs.

| Window, with proofs of 200 B; one run each | CPU time at 1,000 a second | p99 | CPU time at 134 a second | p99 |
| --- | --- | --- | --- | --- |
| none | 12.1 ms | **11.4 s** | 12.4 ms | 72 ms |
| 5 ms | 1.5 ms | 65 ms | 11.8 ms | 42 ms |
| 10 ms | 1.5 ms | 45 ms | 9.5 ms | 33 ms |
| **25 ms** | 0.94 ms | 44 ms | 5.3 ms | 43 ms |
| 50 ms | 0.72 ms | 72 ms | 3.1 ms | 66 ms |
| 100 ms | 0.56 ms | 86 ms | 2.1 ms | 120 ms |

The rates are the largest processor's in the spike and in the burst. A batch costs about 12 ms whatever its size, so 25 ms bounds that cost at half a core, plus full batches. It adds 5% to a receipt of 500 ms.

**Wrong guess.** We expected batches to grow by themselves once the submitter is busy. Without a window they kept one member, and the queue grew to 11 s. So a batch is not simply sent at once in the last 400 ms either:
the interval shrinks with the remaining time, which makes about 30 batches at 1,000 calls a second. A call that follows no other is sent at once.

## What stands in the way

| Percent of the client's time | Kernel | Ed25519 | TLS | Connections and runtime | Allocation and copies | Machine and driver | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Lone bank | 35 | 22 | 7 | 15 | 8 | 4 | 9 |
| Processor at 1,000 a second | 30 | 20 | 8 | 17 | 9 | 3 | 13 |

- A lone bank needs 200 writes, 200 reads, 100 signatures and two checks of 67 signatures. No function has over 7% of the profile, so only fewer messages or bytes would gain much.
- Near the deadline, a proof above 16 KB adds 100 writes for its notices. They are now omitted while the upload would end in time even at 128 kbit/s. Omitting them always would cost a bank on a slow uplink its round.
- A processor with real proofs is bound by their 100 copies: 1.3 ms of CPU time and 1.7 MB each.
- The validator's vector kernels could check the votes. That would save an estimated 4%, and was not built.
