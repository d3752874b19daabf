# The submitter's side of relays

**Problem.** A submitter uploaded each proof to every validator. With 100 validators, 1 Gbit/s carried about 60 proofs of 20 KB a second, and a proof of 100 KB took 4 s on 20 Mbit/s.
A relay uploads 1.7 copies. But it adds half a round trip, it costs every validator CPU time and upload, and its failure must not make the submitter upload more than before.

**Decision.** The client chooses for each batch, from measurements, and repairs only as far as a quorum needs it. Rules [B5 to B7](../docs/protocol.md#b-the-bank) have the details.

## Repair

The submitter cannot tell f liars that say `missing_proof` beside slow correct validators from f paused validators beside correct ones that lack the proof.

| Rule | With 100 validators | Verdict |
| --- | --- | --- |
| Upload at each `missing_proof` | 33 liars raise 1.7 copies to 35, for every batch. | Rejected on paper. |
| Upload if there is no receipt after a timeout, as the prototype did | In the prototype, with cold windows, 250 ms gave 634 KB for each proof and a p99 of 3.9 s, and 1 s gave 65 KB and 1.2 s. Any fixed time fails under enough load. | Rejected. |
| Upload only once the voters, the late ones and those that lack the proof are a quorum, and no new vote has arrived for 0.5 s | Before that, no upload could complete a certificate. In the tests, liars beside validators that take 5 s get nothing. | **Built.** |
| Upload what the quorum lacks, and again each second | Liars that ignore their uploads cost up to 33 s. | Waves grow fourfold instead, and are complete from T + 4 s. |

A congested submitter reaches some validators seconds before the 60th, so their timers expire although the relay will succeed. `missing_proof` is therefore not final: the vote follows on the same request if the pieces come.

**Wrong guess.** The first exhaustive model needed validators that are still decoding to count as voters before a withdrawal. To save the packet that says so, every unanswered request counted as decoding for 3 s.
On 100 machines, with 33 validators paused, a batch that straddled the deadline then held the round until T + 3 s, and the report came after 4.3 s instead of 2.0.
The model had withdrawn from decoding validators too, and the machine never does. Such a validator keeps the round open itself, like one that has not read a direct request. The timer is gone.

**Rejected.** The client first counted each bank's relays, to leave members over their quota out of the plan. The banks of a batch pool their quotas, so that would only save a lone bank one round trip from its third long proof on.

## When to relay

| Estimate | Direct | Relay |
| --- | --- | --- |
| Uplink | n proofs at the rate, and four times the backlog | n pieces at the rate |
| Slow start, at the median validator | the round trips for the proofs and twice the bytes in flight | the round trips for a piece |
| Fixed | | half a round trip, and 20 ms for coding and coalescing, or 37 with 100 validators |

A backlog delays both ways alike, so a fair comparison would choose direct uploads while the queue grows without bound. Hence only they are charged for it.

| Input | Option | Verdict |
| --- | --- | --- |
| Round trip | the kernel's | Rejected: it ends at a proxy or load balancer. |
| | the fastest handshake or answer | **Built.** A lone bank without any sends a batch of one if a relay could win, and decides at its first handshake. |
| Rate | the time to the votes | Rejected: slow validators would make everybody relay, which costs them more. |
| | the most bytes that were both sent and answered in an interval, less the round trip | **Built.** It is a lower bound, and its maximum is kept until the answers show congestion. |
| Window | `TCP_INFO`, halved for idle time as the kernel will | **Built.** |

A lone bank keeps its single request and receipt whenever it is known to upload directly. Encoding runs on a blocking thread, after the notices have left.

**Wrong guess.** We expected a lone bank to learn its rate from its earlier submissions. In a first round on 100 machines, all 2,400 lone banks relayed over unlimited links, and validators were 82% busy instead of 52%.
A connected bank now sends 12 KB to all validators at one moment. That costs a validator less than one proof for each connection.
A processor now also fills 80% of its uplink directly instead of 67%, and collects for 50 ms while it relays.

**A bug.** The assumed 20 Mbit/s was also a floor for measurements. In a trial with 10 validators and 0.5 Mbit/s, nothing was relayed, and 18 of 48 submissions were lost. A rate at which padding has queued for 250 ms now replaces it.

**A second bug, which lost submissions.** The rate was the highest sample ever, and the backlog only a prediction from that rate. At [full size](where-the-time-goes.md#relays), a processor on 1 Gbit/s uploaded directly through a whole burst that needed 1.7, and lost 2,101 on-time submissions.
The run did not log its estimate. A round trip that is known 10 ms too long inflates a short sample by half, so each sample now includes that error. The decision also got feedback, which covers a link that becomes slower too:
if the median validator answers over a round trip, and at least 250 ms, later than its fastest answer, that excess counts as backlog, and halves the rate once a second. The two were measured only together, and no test on one machine reproduces the loss.
This takes the rejected option above as a last resort, with its cost: saturated validators now cause relays too.
That diagnosis was wrong. [Pings](uplink-queue.md) have since replaced this feedback, the median validator and the fixed 50 ms.

**Voters first.** 100 certificates are 550 KB, or 220 ms on 20 Mbit/s. Sending the 67 voters' first saves a computed 75 ms when the others are paused.

## Measurements

All used real TCP with CUBIC and packets of 1,500 bytes, and a third of the validators paused. Validators, client and packet switch shared six cores of a virtual machine whose load average was 70 to 160 on 32 cores.
Each row is one run, and none had a missing receipt, a violation or a repair. With a *dilation* d, round trips and arrivals take d times as long, rates are divided by d, and so are the times below.

| One processor, proofs of 19.7 KB in 2 s | Dilation | p50 | p99 | Cause |
| --- | --- | --- | --- | --- |
| 1,000 proofs, 10 validators, 1 Gbit/s | 1 | 2.49 s | 2.93 s | The cores were 100% busy. |
| 1,000 proofs, 31 validators, 1 Gbit/s | 4 | 2.62 s | 3.18 s | The same. |
| 1,000 proofs, 13 validators, 350 Mbit/s, cold windows between validators | 4 | 1.76 s | 2.20 s | Slow start |
| The same with padding between validators | 4 | 1.21 s | 1.39 s | The cores were 98% busy. |
| 310 proofs, 31 validators, 170 Mbit/s | 4 | 1.04 s | 1.34 s | The same. |
| 100 proofs, 10 validators, 40 Mbit/s | 1 | 0.79 s | 0.91 s | |
| 160 proofs, 16 validators, 66 Mbit/s, two runs | 2 | 0.87 to 0.89 s | 1.05 to 1.12 s | The processor's windows |
| The same with the three changes below | 2 | 0.75 s | 0.86 s | |

Verifying 500 proofs a second takes a core of every validator, so the full load does not fit. The last four rows scale it: with ten proofs for each validator, each connection carries the pieces that it would with 100 validators,
and the uplink is as full as 1 Gbit/s would be.

The processor's windows had stopped at 40 to 53 packets, against a fair share of 89. Its padding left on all streams at once, and TCP ends slow start when packets queue. Direct uploads then filled those windows to the brim.
Now each stream's padding starts at a random time within a round trip, a direct upload leaves room for as much as is in flight, and relayed batches are larger. The windows reached 46 to 67 packets. The three were measured only together.

Twelve lone banks on 20 Mbit/s, with proofs of 105 KB, 31 validators and default kernel settings, had a median of 0.86 s and a maximum of 1.07 s, against a limit of 0.68. Each sent 198 KB of pieces instead of 3,577.
Other processes took 81% of the cores, and the run preceded the padding between validators. With 100 validators, `relay-lone-bank` did not start within 40 s on those cores.

## The load generator's descriptors

`churn-wan` with connected banks exhausted 20,000 descriptors, and the client seemed to use 36% more CPU time than in 0.4.2. With 100 banks, the generator held exactly 31 sockets for each, also while validators were paused.
It held about 1,400 further files: the sampler of the breakdown kept one open for each thread of each validator. Its time also counted as the client's. It now keeps none open, and its time is subtracted.

## What stands in the way

- A bank with default kernel settings has a window of 14 KB after any idle time, so it relays every longer proof, at 125 ms more than a warm direct upload.
- A slow uplink that padding has not measured, as near the validators, is taken for a fast one: at 10 ms the client assumes 500 Mbit/s, and uploads up to 1.5 MB directly.
- On 20 Mbit/s, 100 requests with pieces take about 105 ms, and 67 certificates 150 ms. With 2.5 round trips that is 0.88 s before any validator computes.
