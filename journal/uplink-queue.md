# Measuring the uplink's queue

**Problem.** A processor on 1 Gbit/s uploaded a burst directly that needed 1.7, and lost 2,101 on-time submissions at [full size](where-the-time-goes.md#relays). No smaller test had shown that.
The first fix took slow votes for congestion, so saturated validators got more relays. A relayed receipt also took 0.2 s longer than its limit.

**Decision.** Each answer belongs to its own ping, and pings measure the queue. A direct upload is charged for what waits behind it, and only a spike's batches collect for 50 ms.

The figures are from `tests/client/stream/congestion.rs` of the client: the real submitter and TLS in virtual time, with 100 validators at 250 ms that compute for free, of which 33 are silent. Proofs have 16 KB, and arrive at random.
Only the padding's start times differ between runs. The old code was given open windows, because a stream in memory reports none.

## The cause of the loss

**Wrong guess.** We had blamed a round trip that was known 10 ms too long. That inflates a sample by half, and the loss needs a factor of three.

An agent opens its connections and reads the configuration, which pings each validator. The padding starts within a round trip after that ping, and ends with a ping of its own. Any answer counted as the end of the burst.
So the first burst seemed to take a random fraction of a round trip, and each later one was credited when the one before it, of half its size, had arrived. No earlier test read before its padding.

| Code | Round trip that it measured | Rate on 1 Gbit/s | 134 proofs a second |
| --- | --- | --- | --- |
| Before the first fix, without the read; two runs | 251 ms | 1.0 | |
| The same with the read; nine runs | 50 to 63 ms | 1.0 once, otherwise 2.1 to 3.0 | In three runs of 10 s, the queue grew until receipts took 5.3 to 7.7 s. |
| The same with 31 validators, 160 Mbit/s and 70 proofs a second for 20 s; six runs | 35 to 70 ms | 0.9 to 5.5 times the real one | One run relayed nothing, and lost 1,098 of 1,400. |
| The first fix | 56 to 63 ms | 1.5 and 2.4 | p50 0.67 s, p99 0.96 s |
| Now | 251 ms | 0.99 | p50 0.65 s, p99 0.69 s |

The first fix left the cause. With a round trip of 60 ms, every relayed answer looked late, so it kept halving the rate: at 67 proofs a second, which almost fit the link, it relayed 79% instead of 39%.
The `Configuration` frame before a refusal could pass for an answer too, and no longer does.

## What shows a queue

| Signal | Verdict |
| --- | --- |
| The time to a vote | It includes the validators' queues. With votes that wait 1 s, 79% were relayed to 31 validators on a link that was a fifth full. Now none are. |
| The kernel's unsent bytes | They end at a proxy, which can buffer seconds, and simulated links have none. They still describe the windows. |
| The ping behind each notice | It is free, and needs only an API thread. But with fair queues, or a proxy, it overtakes the proofs. **Built** for a shared queue. |
| A ping behind the proofs, at most every 100 ms | What it takes longer than the first is that stream's own queue. A paused or starved validator delays both. **Built.** |

A shared queue delays all validators, so the (f + 1)-th shortest delay counts, and liars cannot hide it. Separate queues can spare the near validators, so the (f + 1)-th longest counts, and liars cannot fake it.
Beyond 250 ms, the sum is a backlog, and limits the rate to what the link has just delivered. Halving needs several steps for a large error, and a sender that relays sends too little to raise its estimate again, so the limit doubles every 10 s.

If the link has become four times slower than its padding showed, the old code lost 1,109 of 1,400 submissions with 31 validators. Now the slowest receipt takes 1.6 s behind a shared queue, and 1.4 s behind separate ones.

## What a direct upload costs others

Pieces and certificates wait behind a direct batch, which takes 55 ms with four proofs. The delay to others grows with the load ρ, the share of the link that direct uploads of all proofs would take.
So an upload's time counts 1 + wρ times. Each cell has the relayed share and the p99.

| w | Window while relaying | 134 a second, 1 Gbit/s | 67 a second, 1 Gbit/s | 1,000 a second, 10 Gbit/s |
| --- | --- | --- | --- | --- |
| 0 | 50 ms | 60%, 0.84 s | | |
| 0 | 25 ms, or 50 with ten members | 63%, 0.79 s | 28%, 0.73 s | 45%, 0.71 s |
| 1 | the same | 75%, 0.73 s | 30%, 0.73 s | 46%, 0.73 s |
| **2** | the same | 88%, 0.69 s | 39%, 0.70 s | 61%, 0.70 s |
| 4 | the same | 96%, 0.68 s | | |

The limit is 0.625 s. The price is 24 relayed batches a second in the ordinary burst, where validators have idle time, instead of 15. In the spike with slow validators it is 11 instead of 17, and 62% of the proofs instead of 84%.
Pacing direct uploads would let the others overtake them without more relays. It was not built: the rate is only a lower bound, and paced uploads could never raise it.

## Certificates of many validators

**A regression of the short window.** With 256 validators on their own machines, the largest processor's median was 4.2 s, and 181 on-time submissions were lost. A batch sends n certificates of q votes each, which is about 25 ms of 1 Gbit/s.
With a batch every 32 ms, those and the headers exceed the link even if every proof is relayed. The reservations showed that backlog, but the only response to it was to relay.

Batches are now at least four times that upload apart, and further behind a backlog. It is an interval since the last batch, so a rare batch does not wait for it. With 100 validators it is 17 ms, and has no effect.
In virtual time, the slowest receipt at 134 proofs a second took 1.27 s after 6 s before, and takes 0.80 s within 30 s now. The second processor's median of 2.7 s, at half that load, was not reproduced with the old code: that run timed out.
The reservations still omit the members' headers, so only the pings cover those.

## Regions

The decision read the median validator's round trip, but a receipt waits for a quorum. It now reads the farthest validator of the nearest quorum whose pings are answered.
With equal regions at 30, 180 and 420 ms and the nearest silent, 134 proofs a second have a p99 of 1.15 s against a limit of 1.05. At 29 a second, 1% are relayed.

A bank without connections decided at its first handshake. One validator at 1 ms then suggested 5 Gbit/s, so the bank would upload 100 KB directly on 20 Mbit/s. It now waits up to 100 ms for a quorum.

The rules of a repair read no round trip. They count answers, and their shortest wait of 0.5 s exceeds the spread of 390 ms between those regions. A silent region answers no `missing_proof`, so it gets no upload.
A real relay between regions can take less than the assumed half round trip, so the client may upload directly a little too often.

## A relay near the end of the settlement interval

A failed relay needs up to 4 s for its repair, so a bank could lose a round that a direct upload would have kept.

| Option | Verdict |
| --- | --- |
| Never relay within 4 s of T + S | It misses a backlog that lasts until then. On a slow uplink, the upload also outlasts its notice, and is late where a relay is on time. |
| Validators answer `missing_proof` earlier | It changes the validators, and causes the same uploads. |
| Upload at the last time at which that fits, without waiting for an answer | **Built.** A processor with thousands of waiting batches would block its own certificates, so it stops at a backlog of 0.5 s. |

The simulator gives half of the submitters that fallback, and owes them the receipt whenever a direct upload would fit. The others depend on the repair as before. 18,000 seeds passed, and 60,000 more found a fault, since fixed:
with two requests outstanding, the second `late` passed for a refusal of the witnesses. One seed showed the price: a healthy relay's certificate waits behind the fallback's upload, so the bound on such a receipt has one more request.

## On real TCP

These are the [scaled loads](relaying-submitter.md#measurements) of one processor with 1,000 proofs in 2 s, with a third of the validators paused. All processes shared five cores of a machine whose load average was 130 to 630. No run lost a submission.

| Load | Before: p50; p99, s | Now |
| --- | --- | --- |
| 100 proofs, 10 validators, 40 Mbit/s; three alternating runs, in which other processes took 58 to 70% of the cores | 0.78; 0.98 / 0.78; 0.93 / 0.85; 1.27 | 0.74; 0.90 / 0.75; 0.91 / 0.78; 1.08 |
| 310 proofs, 31 validators, 170 Mbit/s, dilation 4; one run each, on saturated cores | 1.12; 1.24 | 1.25; 1.45 |

**The second row is worse.** Its batches have two members, so they keep the short window, and its saturated validators get about half as many again. The full load has 13 members after 25 ms, and collects for 50 as before.
Both rows precede the interval for certificates, which lengthens those windows. Slow votes would be a better reason for the long window than the member count. That is not built.

Twelve lone banks on 20 Mbit/s with 105 KB and 31 validators had a median of 0.87 s and a maximum of 0.97 s, while other processes took 83% of the cores. 100 validators did not start on them within 130 s.

Each interface relayed a proof of 13 KB to 43 validators, through a proxy with 250 ms and 10 Mbit/s. Each sent 195 KB in all, where the copies alone would have 578.
From a cold start, `submit --submission` took 1.3 s, of which 4.5 round trips are 1.1. With the first read and 0.2 s of proving, `submit --model` took 2.5 s and the agent 2.2. Python took 1.9 s, with its library from before these changes.

## What stands in the way

- If more than half of the live validators read their sockets over 250 ms late, that looks like a shared queue, and causes relays.
- Separate queues to f or fewer validators go unnoticed, although an exact quorum needs those validators.
- A wrong rate shows only after a round trip and 250 ms, in which the queue grows.
