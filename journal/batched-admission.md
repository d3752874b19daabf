# Batches at the validator

## Problem

Each bank cost every validator its own requests, signatures and packets: about 650 µs at 100 validators, 40% of it for the certificate and two or three signatures of the validator's own.
In a spike of 2,400 a second that is 1.6 of four cores, and the verifiers need the rest. Most banks are hosted by a few processors, whose submissions can share that work.
[The submitter's side](batching-submitter.md) has its own entry.

## The prototype, and the options

A prototype had other rules, under which votes covered only headers. One validator on four cores got 4,800 proofs of 11.5 KB in 2 s. Times are µs per submission, over three runs.
*Requests* is all threads except verifiers and peer links.

| n = 100 | API | Signatures | Consensus | Storage | Requests |
| --- | --- | --- | --- | --- | --- |
| Release 0.4.2 | 163–187 | 261–292 | 137–159 | 43–48 | 604–683 |
| Prototype, lone banks | 173–194 | 203–219 | 13–14 | 45–52 | 437–480 |
| Hosted, on shared connections, without batches | 148–160 | 203–214 | 13–14 | 43–47 | 407–435 |
| 80% hosted, in batches | 92–101 | 109–120 | 12–13 | 32–38 | 248–268 |
| All hosted, in batches of 10 | 58–60 | 83–84 | 12 | 31–32 | 184–187 |

It had no arrival stamps, quotas, index or metrics.

| Option | Finding | Decision |
| --- | --- | --- |
| Shared connections alone | They save under a tenth. | Only with batches |
| **Batches beneath today's rules** | A member's cost barely depends on n. | Built |
| Votes on headers, and a verdict before each ack | It deletes ranks and one fsync. But each validator verifies twice as many proofs before a receipt, an upgrade needs both protocols, and a review found 13 executions that broke its first version. | Not built |
| An untrusted relay that collects votes for banks | In a model it reported `refused` and still recorded the member. | Rejected; a bank authorizes its submitter |
| One signed Merkle root for all votes of a commit | 60 µs less, and 9 KB more in each certificate | Rejected |
| BLS certificates | 67 Ed25519 votes take 150 to 200 µs, and [an aggregate](../experiments/bls-certificates) over 1,000. | Rejected |
| One round trip | A quorum of manifests has f + 1 correct signers of a receipt only if all n signed it. | Rejected |
| Validators exchange votes | It saves 125 ms, but they could then complete a certificate after a refusal. | Rejected |
| A sharded state machine | Unnecessary once the API's threads sign | Only the signing moved |

## One path

A lone attempt is a *single* batch, whose digests are those of rules version 3. The checker converts each request, and the response is converted back when it is signed. Running ledgers and stored journals therefore need no migration.

| Question | Choice | Why |
| --- | --- | --- |
| What does a request for an admitted member get? | The certificate, not a vote | Validators without it answer `late`, and the submitter could then report `refused` for a recorded member. |
| Under which batch is it acked? | The request's, whichever certificate admitted it | The submitter keeps one table of acks, and the receipt needs no foreign Merkle path. |
| Does a vote cover members that its request omits? | No | The validator would have to remember authorizations by batch. Without that, anyone could collect votes for a transaction that it has seen. |
| Does a renewal reopen a vote after a restart? | No; the request is repeated without proofs | A renewal proves no authorization. |
| Inclusion proofs for a final round's members? | Only for a single batch | 64 of them have 330 KB, for a request of 2 KB. |
| The size of a batch | The longest transaction, 1.2 MB | Every budget of bytes stays as it was. |
| A member with an invalid signature | Each batch has its own equation; after a failure, each member is checked | It then fails no other request. We first bisected, which by count costs the same for one such member, and five times as much for 64. |

## Quotas

One TLS key had 32 vote requests and 100 frames a second, and four requests in the queue. A processor needs 30 times that, and a faulty member must get no more than before.

| Option | Decision |
| --- | --- |
| Count a batch as one request | Rejected: a faulty member gets 64 times the work. |
| A second bucket for each bank's hosted transactions | Rejected: it adds to a faulty member's rate. |
| A credit for each member, which its client spends later | Rejected: saved credit allows bursts that no bucket bounds. |
| Charge the bank's own bucket without a limit | Rejected: a processor could get its bank's direct requests refused. |
| **Banks lend the upper half of each burst to their last client** | Kept. The sum of the rates is unchanged, and the table has one entry per bank. |

The first version charged the client before the signature check, and refunded it afterwards. With borrowed slots over 128 requests were then in flight, and a test of 600 batches on a real socket got `overloaded`.
The client now pays after the check, and its slots bound what is unpaid.

## The cost of requests

[One validator](../experiments/validator-capacity) of 100 had four cores of a Zen 5, and got 4,800 proofs on 500,000 rows, of 16 KB on average. The rest of the host was saturated by other work, so equal builds differ by up to 30%.
Each cell lists its runs. The last three rows ran alternately.

| 2,400 a second, µs per submission | API | Signatures | Consensus | Storage | Requests |
| --- | --- | --- | --- | --- | --- |
| With batches and nothing else, lone banks, under `perf` | 320 | 237 | 113 | 60 | 735 |
| The same, 80% hosted | 155 | 124 | 78 | 55 | 415 |
| Before batches | 198, 232 | 290, 315 | 158, 170 | 49, 59 | 698, 778 |
| **Now, lone banks** | 283, 313 | 154, 150 | 58, 64 | 30, 40 | **528, 570** |
| **Now, 80% hosted** | 144, 127 | 88, 79 | 52, 44 | 36, 29 | **323, 283** |

The target for the last row was 260 against 650, or 40%. It is missed as a time, and at 41% about met as a share. The noise exceeds most single changes, so these figures are from single runs and their profiles:

| Change | µs per submission |
| --- | --- |
| The API's threads sign. | About 55 for a lone bank move there from the consensus thread. |
| Senders' signatures and votes bypass the signature cache, where they never recurred. | 289 to 237 in the signature threads, lone |
| The weights of an equation are reduced once for each key. | 13 to about 5, with 80% hosted |
| The vector kernels also check senders' signatures. A forged certificate admits any header, so that adds no trust. | Not separated |
| The replica takes its steps once for a group of requests or verdicts, and publishes its status every 20 ms. | With faster comparisons of keys, 113 to about 60 in the consensus thread, lone |
| Above 1,000 requests a second, signatures are checked every 10 ms instead of 4. | Not separated |
| The same every 20 ms | No gain: 309 and 342 against 323 and 283. In a third pair, on shared cores, commits fell from 294 to 201. Reverted. |
| Signing with ring's assembly | No gain: 27 against 19 in a run that was 30% slower. Reverted. |

What stands in the way is spread thin. The API's threads take a sixth each for signing, writes, reads and wake-ups. The same requests cost a third less when the validator is saturated, so that part is cold caches and fixed costs.
A fifth of the banks are lone, and cause over a third of the time.

**More cores.** At 20,000 a second, the consensus thread took 38 µs with 80% hosted and 56 with lone banks, against 133 before. Storage took under 30. Requests took 212 and 439 µs in all, and proofs 545 and 510.
So 16 cores would reach 21,000 and 17,000 a second, and the consensus thread 26,000 and 18,000, instead of 7,500. That is a projection from one run on four cores. The default thread counts now follow the cores up to 16.

**Proofs.** A batch's proofs reach the verifiers in one edit of their queue. In the spike a proof took 1.07 to 1.11 ms in batches of 15 to 18, against 1.0 to 1.15 in batches of 27.
At 320 a second a processor's batch has under two members, so [short batches](verification-batches.md#receipts-do-not-wait-for-a-batch) remain: at full size a proof then cost 2.9 ms with the second verification.
The second verification takes 7 ms for each of 15% of the proofs, which is as much as the first in total, but no receipt waits for it. Its batches no longer start while most foreground verifiers run.

## The backups' step

In the first spike at full size, verdicts waited 0.1 to 0.4 s in the median and 1.2 s at the 95th percentile. The worst batches were sent just after 33 validators paused.
Their failure is detected after 2 s, and until then a certificate needs the ranks up to about 50. Each rank beyond 34 was ordered 145 ms later, so rank 50 waited behind 2.5 s of newer work.

[A model](../experiments/verification-order/queue_model.py) of the queues reproduces that with 1.3 cores for proofs. Its cells are the median and the 99th percentile of the wait for 34 verdicts, in seconds.

| Step | 33 paused, 1.0 cores | 1.3 | 1.6 | 2.0 | None paused, 1.0 | 1.3 |
| --- | --- | --- | --- | --- | --- | --- |
| 145 ms, as before | 0.90 / 1.85 | 0.32 / 1.52 | 0.07 / 0.55 | 0.05 / 0.07 | 0.18 / 0.53 | 0.07 / 0.13 |
| 145 ms, failures detected in 0.5 s | 0.68 / 2.04 | 0.27 / 1.74 | 0.07 / 0.86 | 0.05 / 0.06 | the same | the same |
| The same, and queued proofs are ranked again | 0.67 / 1.15 | 0.36 / 0.77 | 0.08 / 0.34 | 0.05 / 0.06 | the same | the same |
| **29 ms** | 0.79 / 1.27 | 0.45 / 0.91 | 0.09 / 0.50 | 0.05 / 0.07 | 0.35 / 0.61 | 0.08 / 0.21 |
| 10 ms | 0.86 / 1.13 | 0.56 / 0.83 | 0.33 / 0.57 | 0.07 / 0.22 | 0.59 / 0.83 | 0.30 / 0.51 |
| 10 ms up to rank 51, then 70 ms | 0.73 / 1.26 | 0.40 / 0.91 | 0.08 / 0.43 | 0.05 / 0.07 | 0.44 / 0.71 | 0.14 / 0.29 |
| 29 ms, early detection and new ranks | 0.71 / 0.99 | 0.43 / 0.67 | 0.18 / 0.38 | 0.05 / 0.08 | 0.35 / 0.61 | 0.08 / 0.21 |

The step now shrinks in proportion beyond 20 validators, to 29 ms at 100. It costs the median 0.1 s in an overload, because backups repeat more work.
Our wrong guess was that earlier detection alone would help. It makes the tail worse, because the proofs that are already queued keep their late ranks. With new ranks it would gain another 0.2 s, for a second failure detector; that is not built.
Capacity matters more than any order: 0.3 cores halve the tail. These figures are the model's; [the runs at full size](where-the-time-goes.md) have the real ones.
