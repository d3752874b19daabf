# Where the time goes at the target size

The main job is to settle a round of 12,000 banks on 100 four-core validators, 33 of which fail, with 250 ms round trips and 500,000 rows.
This entry has one table for each big change.

## Release 0.4.2

Question, written before the run: the target of 12,000 banks, 100 validators, 500,000 rows and 250 ms has never run as a whole, and one machine cannot hold it.
Does release 0.4.2 settle such a round with mostly forests while 33 validators fail, and is the limit verification, admission, the tail or waiting?

**It settles the round and loses no on-time submission, but a receipt takes 92 times its limit. The limit is verification.**

Each table is one run of a6ae45b. Each validator had a virtual machine with 4 vCPUs of a shared Zen 3, which has only AVX2, behind a tunnel that uses those vCPUs.
100 load generators ran on 25 machines with 8. Proofs were made beforehand, no holdout was downloaded, and the links had a delay but no slow start. T is the deadline.

### `target-forests`: 80% arrive in the last 30 s

| Phase, in seconds | Limit | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- |
| A quorum of votes | 0.25 | 0.29 | 0.37 | 0.49 | 0.95 |
| Then 34 verdicts | 0 | 16.7 | 42.2 | 45.4 | 46.0 |
| Then a quorum of acks | 0.25 | 0.28 | 0.37 | 3.5 | 9.1 |
| **Receipt** | **0.5** | 17.3 | 43.0 | **46.2** | 49.7 |
| The 67 live validators decide, after T | 1.0 | 48.4 | 48.4 | | 48.4 |
| **They report** | **1.1** | 101 | 111 | | **121** |
| A bank has its result | 1.3 | 97 | 104 | 111 | 119 |

The limits count round trips: two for a receipt, then 1.5 for the last certificate to arrive and three for the report. They need a verifier of about 1 ms.
With today's proofs the limit is the processor: a validator spends 419 CPU-s on them, 35 ms each, which four cores cannot finish before T + 50 s.

| Median live validator, percent of its cores | Proofs | Signatures | Connections | Consensus, storage | Kernel, tunnel, sampler | Stolen | Idle or waiting for the disk |
| --- | --- | --- | --- | --- | --- | --- | --- |
| T − 30 to T + 39, when 90% have a receipt | 54 | 5 | 8 | 3 | 20 | 10 | 0 |
| T + 48 to T + 104, when 90% have a result | 76 | 0 | 3 | 0 | 10 | 5 | 5 |

- **The last ones** had the same work. The last validator lost 11% of its time to the host, against 5%. The tail is 9 of 121 s, so the machines were busy: give each less to do.
- **Retries add to the overload.** One sampled validator made 27,486 handshakes and 20,498 unverified votes for 12,000 banks. Four each received 580 MB, for 230 MB of proofs and 55 MB of certificates.
- The checker's only violation was `timely_finality`. 40 of the 301 submissions of the last second were refused as late. A bank received up to 486 KB, against a target of 256.

### `target-spike-small-proofs`: 4,800 networks on 50,000 rows arrive in 2 s

This shows what remains once proofs are cheap. One generator's machine was starved by its host. The table has the 11,520 banks of the others.

| Phase, in seconds | Limit | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- |
| A quorum of votes | 0.25 | 0.28 | 0.52 | 0.81 | 1.6 |
| Then 34 verdicts | 0 | 0.01 | 3.5 | 4.1 | 4.5 |
| Then a quorum of acks | 0.25 | 0.28 | 1.1 | 1.2 | 1.3 |
| **Receipt** | **0.5** | 0.56 | 5.0 | **5.6** | 6.0 |
| A live validator has verified everything, after T | | 11.0 | 13.0 | | 14.5 |
| **They report** | **1.1** | 61.0 | 61.0 | | **61.1** |

| Median live validator, percent of its cores | Proofs | Signatures | Connections | Consensus, storage | Kernel, tunnel, sampler | Stolen | Idle or waiting for the disk |
| --- | --- | --- | --- | --- | --- | --- | --- |
| T − 5 to T + 1.5 | 37 | 15 | 7 | 7 | 21 | 8 | 4 |
| T + 25 to T + 60 | 0 | 0 | 3 | 0 | 11 | 2 | 84 |

- **Proofs cost 5.4 ms each over the round,** including the second verification, against the manual's 1.4 ms in a batch. Small batches and shared physical cores are likely causes. Nobody has traced it.
- **The record waited for the whole settlement interval while the validators idled.** The starved machine's 480 banks were still retrying, and 168 of them lost the round.
  They were the only ones missing, so they probably held it open. A slow processor would do the same.
- The other generators sent 720 Mbit/s each during the spike, for 480 banks.

### 600 banks and 31 validators

`churn-wan` with connected banks, and without reads of results, ran alternately three times on one otherwise idle 32-core machine with AVX2. Its receipt p99 was 194 to 195 ms, against 194 to 196 for release 0.3
and a limit of 160. The median was 180 ms, every round was reported within 370 ms, and nothing was missing.

## Proof version 3

Question, written before the run: with a verifier that reads no rows, is `target-forests` still limited by the validators' processors? If not, what separates its receipt
from 0.5 s and its report from 1.1 s: the slowest machine of an exact quorum, the requests' signatures and connections, or the second verification? And where does the same
system saturate when 4,800 of these proofs arrive in 2 s? One machine cannot answer that. The validators alone need about 100 × 40 CPU-s within the burst's 30 s, and only
the full size has 1.2 million connections and a quorum of 67 separate machines. So the cluster is the smallest that has four cores for each validator and unsaturated load generators.
