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

**The receipt's p99 fell from 46 s to 1.13 and 1.35 s, and the report from 121 s to 2.3 and 2.4 s. Verification no longer limits either. The target of 1 s is missed.
Three of five runs were ruined by overloaded senders.**

Each validator of commit `b9d79497` had a virtual machine with 4 vCPUs of a shared host with AVX-512, a tunnel that uses those vCPUs, and 20,000 file descriptors.
The load generators ran on 22 to 25 machines with 8 vCPUs. The links had a delay but no slow start, proofs were made beforehand, and no bank had a processor.
Release 0.4.2's machines had only AVX2, and the two releases did not run alternately, because each needs its own 12,000 proofs.
[On one processor](proof-3-timing.md), version 2 takes 14 times as long to verify a forest on these rows.

### Every run

| Run | Workload, and changes to the machines | Receipt p50; p99, s | Last report, s | Outcome |
| --- | --- | --- | --- | --- |
| 1 | `target-forests` | 0.61; 1.12 without one generator machine | 61.1 | That machine collapsed and was stopped. Its 480 banks are not counted, and the checker reported their recorded submissions as never sent. |
| 2 | The same, with the 10 most starved live hosts replaced, and without 3 generator machines | 0.65; 66.7 without one more | 61.2 | Two other generator machines collapsed, and one was stopped. The history was not checked. |
| 3 | The same hosts. Without the 3 machines that had collapsed, with IP addresses, and with 2 threads for each generator | 0.58; **1.13** | **2.27** | 0 of 11,699 on-time submissions missing, and no violation. 39 of the last second's 301 were late. |
| 4 | As 3, with 7 starved hosts exchanged for hosts of paused validators | 0.59; **1.35** | **2.36** | 11,962 receipts, against 11,961 in run 3. The check of the history was stopped for lack of time. |
| 5 | `target-spike`, on the machines of 4 | 0.62; 46.5 | 62.5 | Four generator machines collapsed, and **519 of 12,000 on-time banks had no receipt**. The history was not checked. |

### Run 3: `target-forests`

This is the output of `zkpot-bench run`, without its list of 17 starved hosts.

Rounds: 1. Receipts: 11961. Validators: 100, of which at least 67 were live. Hosts: 100, with 400 cores in all. Load generators: 110. T is the deadline.
**The receipt's p99 is 1.13 s, against a limit of 0.500 s.**
**The last live validator reports after 2.27 s, against a limit of 1.02 s.**

| Phase, in seconds | Limit | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- |
| The generator starts the request | 0.000 | 0.000 | 0.001 | 0.007 | 0.041 |
| A quorum of votes | 0.250 | 0.291 | 0.464 | 0.610 | 0.759 |
| Then 34 verdicts | 0.000 | 0.000 | 0.005 | 0.011 | 0.029 |
| Then a quorum of acks | 0.250 | 0.283 | 0.474 | 0.615 | 0.748 |
| **Receipt** | 0.500 | 0.580 | 0.922 | 1.13 | 1.37 |
| A live validator has answered every request, after T | 0.000 | 0.024 | 0.037 | 0.208 | 0.208 |
| It closes | 0.271 | 0.671 | 0.698 | 0.718 | 0.718 |
| It seals | 0.396 | 0.870 | 0.892 | 0.916 | 0.916 |
| It has the notarization | 0.771 | 1.68 | 1.70 | 1.71 | 1.71 |
| It decides | 0.896 | 1.88 | 1.90 | 1.93 | 1.93 |
| It has stored the record | 0.896 | 1.93 | 1.97 | 2.09 | 2.09 |
| It has verified every proof | 0.021 | 0.041 | 0.392 | 0.421 | 0.421 |
| **It reports, after T** | 1.02 | 2.23 | 2.26 | 2.27 | 2.27 |
| A bank has its result, after T | 1.15 | 2.98 | 6.71 | 12.5 | 22.5 |

A receipt needs 0.500 s of round trips to its nearest quorum, and the longer of two queues: 0.000 s to send 67 copies of the proof over its uplink, and 0.000 s for 34 verifications on all cores of the running validators. Each is the 99th percentile for this run's arrivals. A verification costs 1.53 ms in a full batch on generator 0.

The last certificate can arrive at T + 0.271 s, 1.5 round trips after its request. A report needs 3 further round trips of 0.250 s, and the validator's own verification of every proof, which can end at T + 0.021 s. A result needs half a round trip more. Signatures, connections and disks count as free.

| Median host, percent of its cores | Proofs | Signatures | Connections | Consensus, storage | Sending, receiving | Kernel, other | Stolen | Waiting for the disk | Waiting | Disk busy, % | Mbit/s out | Mbit/s in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| T − 30 to T − 2.33, when 90% of the burst has a receipt | 28 | 5 | 2 | 5 | 2 | 13 | 12 | 4 | 30 | 41 | 60 | 60 |
| The same, on the busiest host | 38 | 7 | 2 | 4 | 2 | 5 | 38 | 0 | 4 | 51 | 60 | 61 |
| T to T + 2.26, when 90% have reported | 2 | 1 | 3 | 3 | 1 | 14 | 2 | 1 | 74 | 5 | 19 | 15 |
| The same, on the busiest host | 4 | 1 | 2 | 4 | 3 | 6 | 58 | 1 | 20 | 19 | 23 | 15 |
| T + 2.26 to T + 6.71, when 90% have a result | 0 | 0 | 1 | 0 | 1 | 10 | 4 | 0 | 83 | 1 | 4 | 3 |
| The same, on the busiest host | 0 | 0 | 2 | 1 | 3 | 12 | 56 | 1 | 26 | 8 | 3 | 3 |

- Before T, idle cores wait for requests. From T to its report, a live validator waited on average for `bank` 0.629 s, `ballots` 0.530 s, `stored` 0.291 s, `proposal` 0.256 s, `manifests` 0.215 s, `closed` 0.200 s, `disk` 0.045 s, `fetch` 0.022 s, `verifier` 0.022 s, `requests` 0.018 s.
- The timelines of round 1 show that a bank held votes without sending its admission (up to 0.636 s, bank-1155); the process was paused, or got no processor (up to 0.537 s, validator-12, validator-17, validator-20, validator-21, validator-22, 26 more); proofs waited for the verifiers (up to 0.537 s, validator-44, validator-85).
- The 120 slowest receipts took at least 1.13 s. They waited 0.305 s longer than the median for the acks, while the median host was 62% busy. 60% waited last for validator 4, against 14% of all. 100% were sent during the fault pause of 33 validators, against 40% of all. 48% were sent in the second from T − 10, against 3% of all.
- Validator 4 reported round 1 last, after 2.27 s, against 2.23 for the median. The tail from the 90% is 0.017 s. The reason is a slower machine. Its wait `verifier` took 0.270 s, against 0.012. Since the burst began, its CPU time was 64.7 s, against 52.1. The hypervisor took 39% of its host, against 6%.

### Run 5: `target-spike`

Its list of starved machines is omitted too. The hypervisor took 59 to 73% of the first of them, all generators.

Rounds: 1. Receipts: 11481. Validators: 100, of which at least 67 were live. Hosts: 100, with 400 cores in all. Load generators: 110. T is the deadline.
**The receipt's p99 is 46.5 s, against a limit of 0.501 s.**
**The last live validator reports after 62.5 s, against a limit of 0.750 s.**

| Phase, in seconds | Limit | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- |
| The generator starts the request | 0.000 | 0.000 | 0.002 | 0.011 | 0.699 |
| A quorum of votes | 0.250 | 0.304 | 3.24 | 17.2 | 62.1 |
| Then 34 verdicts | 0.001 | 0.000 | 0.221 | 1.46 | 3.81 |
| Then a quorum of acks | 0.250 | 0.299 | 2.45 | 26.6 | 82.5 |
| **Receipt** | 0.501 | 0.624 | 5.73 | 46.5 | 94.3 |
| A live validator has answered every request, after T | 0.000 | 0.031 | 1.51 | 1.91 | 1.91 |
| It closes | 0.000 | 60.0 | 60.0 | 60.0 | 60.0 |
| It seals | 0.125 | 60.1 | 60.2 | 60.3 | 60.3 |
| It has the notarization | 0.500 | 61.1 | 61.1 | 61.4 | 61.4 |
| It decides | 0.625 | 61.2 | 61.3 | 62.1 | 62.1 |
| It has stored the record | 0.625 | 61.3 | 61.4 | 62.2 | 62.2 |
| It has verified every proof | 0.000 | 60.0 | 60.2 | 61.6 | 61.6 |
| **It reports, after T** | 0.750 | 61.4 | 61.5 | 62.5 | 62.5 |
| A bank has its result, after T | 0.875 | 61.6 | 61.7 | 66.9 | 89.9 |

A receipt needs 0.500 s of round trips to its nearest quorum, and the longer of two queues: 0.000 s to send 67 copies of the proof over its uplink, and 0.001 s for 34 verifications on all cores of the running validators. Each is the 99th percentile for this run's arrivals. A verification costs 1.46 ms in a full batch on generator 0.

The last certificate can arrive at T + 0.000 s, 1.5 round trips after its request. A report needs 3 further round trips of 0.250 s, and the validator's own verification of every proof, which can end at T + 0.000 s. A result needs half a round trip more. Signatures, connections and disks count as free.

| Median host, percent of its cores | Proofs | Signatures | Connections | Consensus, storage | Sending, receiving | Kernel, other | Stolen | Waiting for the disk | Waiting | Disk busy, % | Mbit/s out | Mbit/s in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| T − 5 to T + 9.93, when 90% of the burst has a receipt | 21 | 5 | 3 | 4 | 2 | 16 | 5 | 1 | 43 | 19 | 92 | 92 |
| The same, on the busiest host | 29 | 5 | 3 | 4 | 3 | 7 | 41 | 1 | 7 | 35 | 97 | 101 |
| T to T + 61.49, when 90% have reported | 2 | 1 | 2 | 1 | 2 | 13 | 8 | 0 | 71 | 3 | 24 | 14 |
| The same, on the busiest host | 6 | 1 | 3 | 2 | 3 | 14 | 44 | 0 | 27 | 10 | 19 | 13 |
| T + 61.49 to T + 61.71, when 90% have a result | 0 | 0 | 2 | 1 | 4 | 18 | 6 | 0 | 68 | 1 | 19 | 7 |
| The same, on the busiest host | 0 | 0 | 2 | 11 | 2 | 1 | 72 | 0 | 12 | 0 | 9 | 9 |

- Before T, idle cores wait for requests. From T to its report, a live validator waited on average for `bank` 59.2 s, `manifests` 0.528 s, `verifier` 0.491 s, `requests` 0.314 s, `proposal` 0.298 s, `ballots` 0.268 s, `closed` 0.149 s, `stored` 0.126 s, `disk` 0.090 s, `fetch` 0.036 s, `stall` 0.006 s.
- The timelines of round 1 show that a bank held votes without sending its admission (up to 59.5 s); proofs waited for the verifiers (up to 3.00 s); the process was paused, or got no processor (up to 0.543 s, validator-12, validator-17, validator-20, validator-21, validator-22, 28 more).
- The 115 slowest receipts took at least 46.5 s. They waited 33.3 s longer than the median for the acks, while the median host was 41% busy. 66% were sent in the second from T − 5, against 20% of all.
- Validator 70 reported round 1 last, after 62.5 s, against 61.4 for the median. The tail from the 90% is 1.02 s. The reason is a slower machine. Its wait `verifier` took 1.35 s, against 0.304. Since the burst began, its CPU time was 37.0 s, against 31.1. The hypervisor took 44% of its host, against 9%.

### What stands in the way

1. **A slow sender collapses, and everybody's record waits.** A generator machine opens about 75,000 connections in a healthy run. Those that collapsed opened over 600,000 in that run, and in runs 1 and 2
   retransmitted 1.5 to 3 million segments. The hypervisor took over half of the time of those whose samples we read, which probably started it. Their banks then held votes without a certificate, so idle validators waited for the whole
   settlement interval. In run 2 all the slowest receipts were in flight when the 33 validators paused. Clients must add no work under overload, and a submitter needs a shorter timeout than the validators.
2. **The tail is the slowest machine of an exact quorum.** With 33 paused, every receipt needs all 67 others. All of the slowest 1% were sent during the pause, and 60% and 85% of them waited last for one validator,
   whose hypervisor took 38% and 48% of its time. The median receipt is within 18% of the limit, and the median host is a third idle. Less work for each request would leave a starved host more margin.
3. **A proof still costs a validator about 3.5 ms in the burst,** against 1.5 in a full batch: 28% of four cores at 320 a second, including the second verification.
   A receipt's proofs [do not wait for a batch](verification-batches.md).
4. **Results have a long tail.** The last validator reports after 2.3 s, but 10% of the banks have their result after 6.7 s, and the last after 22.5 s, while the validators are 83% idle.
   When the report came after the pause had ended, in run 1, all had it within 0.4 s. So they probably ask paused validators first. That is not traced.
5. **The report takes 2.2 times its limit.** Closing ends 0.4 s after its limit, while banks of the last second finish. From sealing to the notarization takes 0.8 s instead of 0.375.

### Wrong guesses

- After run 2 we blamed the collapse on name look-ups, because the machines' load averages were 150 to 210. Run 3 had addresses and did not collapse, but run 5 had them too, and did.
- Replacing starved hosts did not lower the tail. Steal time moved to other hosts within minutes.
- Making the 12,000 proofs took about 13 core-hours, and 77 minutes beside other work. They have 203 MB on disk, and serve every workload with the same seed, banks, models and rows.

`target-processors` has not run at this size, nor has any run with production-size forests or with AVX2 validators.

## Batches, and overload that adds no work

Question, written before the runs: with 80% of the banks behind processors that send batches, is the receipt's p99 within 1 s, and does a spike of 4,800 in 2 s still lose on-time banks?
Do starved senders still collapse? And what is the next limit: the processors' uploads, the validators' verification, or the slowest host of an exact quorum?
One machine has run batches only with few validators, because 67 live ones need about 270 cores in the spike. The cluster again has four cores for each validator, and one machine for each processor.

**With processors, the receipt's p99 is 0.81 to 0.85 s in three runs, within twice its limit. No run lost an on-time submission, broke a promise or collapsed.
The spike takes 0.98 and 1.32 s, and is limited by the validators' cores and by starved senders.**

The machines were as above, all with AVX-512, and no host was replaced. Each processor had a machine with 8 vCPUs. The links had a delay but no slow start, and the proofs, of about 15 KB, were made beforehand.
The processors ran the product's `Submitter::for_processor`, but not the agent. The runs did not alternate with the earlier commit, whose hosted banks would need their own connections.

### Every run

A is `1a192986` with the load generator's batches, B is `4eafa45c`, and C has the code of `b417e87f`, except for a fix of the timelines. Runs 1 and 2 had one set of machines, and the others a second.

| Run | Code | Workload | Receipt p50; p99, s | Of those sent in the spike | Last report, s | Result p99, s | On-time missing |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | A | `target-processors` | 0.59; **0.81** | | 1.95 | 2.92 | 0 |
| 2 | A | `target-processors-spike` | 0.58; 3.27 | 0.97; 3.73 | 1.41 | 2.41 | 0 |
| 3 | B | `target-processors-spike` | 0.57; **0.98** | 0.83; 1.01 | 1.54 | 2.17 | 0 |
| 4 | B | `target-churn` | 0.64; 1.18 | | 2.25 | 2.79 | 0 |
| 5 | B | `target-processors` | 0.59; **0.85** | | 2.94 | 3.40 | 0 |
| 6 | B | `target-spike` | 0.56; 7.22 | 2.18; 8.49 | 6.00 | 6.25 | 0 |
| 7 | B | `target-forests` | 0.55; 0.87 | | 2.03 | 2.26 | 0 |
| 8 | C | `target-processors` | 0.59; **0.84** | | 1.80 | 2.32 | 0 |
| 9 | C | `target-processors-spike` | 0.59; **1.32** | 0.78; 2.08 | 1.09 | 1.80 | 0 |

The checker read every run's whole history, and found no violation. Where submissions arrive until T, 38 to 42 of the last second's 301 were refused as late.

### Run 8: `target-processors`

This and the next table omit the lists of starved machines.

Rounds: 1. Receipts: 11958. Validators: 100, of which at least 67 were live. Hosts: 100, with 400 cores in all. Load generators: 32. T is the deadline.
**The receipt's p99 is 0.838 s, against a limit of 0.523 s.**
**The last live validator reports after 1.80 s, against a limit of 1.01 s.**

| Phase, in seconds | Limit | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- |
| The generator starts the request | 0.000 | 0.000 | 0.000 | 0.004 | 0.024 |
| A quorum of votes | 0.273 | 0.308 | 0.383 | 0.467 | 0.978 |
| Then 34 verdicts | 0.000 | 0.000 | 0.000 | 0.001 | 0.005 |
| Then a quorum of acks | 0.250 | 0.278 | 0.355 | 0.422 | 0.503 |
| **Receipt** | 0.523 | 0.587 | 0.731 | 0.838 | 1.24 |
| A live validator has answered every request, after T | 0.000 | 0.020 | 0.036 | 0.067 | 0.067 |
| It closes | 0.262 | 0.624 | 0.649 | 0.681 | 0.681 |
| It seals | 0.387 | 0.800 | 0.824 | 0.835 | 0.835 |
| It has the notarization | 0.762 | 1.29 | 1.31 | 1.33 | 1.33 |
| It decides | 0.887 | 1.49 | 1.51 | 1.53 | 1.53 |
| It has stored the record | 0.887 | 1.52 | 1.54 | 1.62 | 1.62 |
| It has verified every proof | 0.013 | 0.031 | 0.351 | 0.363 | 0.363 |
| **It reports, after T** | 1.01 | 1.76 | 1.78 | 1.80 | 1.80 |
| A bank has its result, after T | 1.14 | 2.21 | 2.31 | 2.32 | 2.33 |

A receipt needs 0.500 s of round trips to its nearest quorum, and the longer of two queues: 0.023 s to send 67 copies of the proof over its uplink, and 0.000 s for 34 verifications on all cores of the running validators. Each is the 99th percentile for this run's arrivals. A verification costs 0.95 ms in a full batch on generator 0.

The last certificate can arrive at T + 0.262 s, 1.5 round trips after its request. A report needs 3 further round trips of 0.250 s, and the validator's own verification of every proof, which can end at T + 0.013 s. A result needs half a round trip more. Signatures, connections and disks count as free.

| Median host, percent of its cores | Proofs | Signatures | Connections | Consensus, storage | Sending, receiving | Kernel, other | Stolen | Waiting for the disk | Waiting | Disk busy, % | Mbit/s out | Mbit/s in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| T − 30 to T − 2.53, when 90% of the burst has a receipt | 22 | 3 | 3 | 4 | 1 | 12 | 4 | 4 | 48 | 26 | 54 | 54 |
| The same, on the busiest host | 25 | 3 | 2 | 3 | 2 | 8 | 41 | 3 | 13 | 62 | 54 | 55 |
| T to T + 1.78, when 90% have reported | 1 | 1 | 2 | 2 | 1 | 10 | 2 | 0 | 80 | 4 | 19 | 14 |
| The same, on the busiest host | 2 | 1 | 2 | 3 | 2 | 8 | 48 | 2 | 33 | 20 | 17 | 14 |
| T + 1.78 to T + 2.31, when 90% have a result | 0 | 0 | 4 | 1 | 2 | 7 | 8 | 0 | 78 | 2 | 5 | 4 |
| The same, on the busiest host | 0 | 0 | 3 | 3 | 4 | 12 | 54 | 1 | 22 | 25 | 5 | 4 |

- Before T, idle cores wait for requests. From T to its report, a live validator waited on average for `bank` 0.588 s, `ballots` 0.363 s, `stored` 0.237 s, `manifests` 0.193 s, `closed` 0.179 s, `proposal` 0.127 s, `disk` 0.038 s, `verifier` 0.024 s, `requests` 0.008 s, `fetch` 0.005 s.
- The timelines of round 1 show that a bank held votes without sending its admission (up to 0.586 s, bank-5518, bank-10308); the process was paused, or got no processor (up to 0.362 s, validator-12, validator-17, validator-20, validator-21, validator-22, 28 more).
- The 120 slowest receipts took at least 0.838 s. They waited 0.203 s longer than the median for the votes, while the median host was 47% busy. 48% came from generator 24, against 10% of all. 48% shared the uplink of processor 7, against 10% of all. 94% were sent during the fault pause of 33 validators, against 40% of all.
- Validator 74 reported round 1 last, after 1.80 s, against 1.76 for the median. The tail from the 90% is 0.018 s. The reason is a slower machine. Its wait `disk` took 0.205 s, against 0.031. Since the burst began, its CPU time was 40.8 s, against 38.7. The hypervisor took 39% of its host, against 4%.

### Run 9: `target-processors-spike`

Rounds: 1. Receipts: 12000. Validators: 100, of which at least 67 were live. Hosts: 100, with 400 cores in all. Load generators: 40. T is the deadline.
**The receipt's p99 is 1.32 s, against a limit of 0.502 s.**
**The last live validator reports after 1.09 s, against a limit of 0.750 s.**

| Phase, in seconds | Limit | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- |
| The generator starts the request | 0.000 | 0.000 | 0.001 | 0.007 | 0.037 |
| A quorum of votes | 0.252 | 0.306 | 0.385 | 0.826 | 2.28 |
| Then 34 verdicts | 0.000 | 0.000 | 0.109 | 0.320 | 0.428 |
| Then a quorum of acks | 0.250 | 0.279 | 0.357 | 0.518 | 1.99 |
| **Receipt** | 0.502 | 0.591 | 0.846 | 1.32 | 2.64 |
| A live validator has answered every request, after T | 0.000 | 0.011 | 0.018 | 0.035 | 0.035 |
| It closes | 0.000 | 0.011 | 0.018 | 0.035 | 0.035 |
| It seals | 0.125 | 0.170 | 0.202 | 0.214 | 0.214 |
| It has the notarization | 0.500 | 0.649 | 0.682 | 0.700 | 0.700 |
| It decides | 0.625 | 0.827 | 0.855 | 0.867 | 0.867 |
| It has stored the record | 0.625 | 0.847 | 0.885 | 0.920 | 0.920 |
| It has verified every proof | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| **It reports, after T** | 0.750 | 1.05 | 1.07 | 1.09 | 1.09 |
| A bank has its result, after T | 0.875 | 1.53 | 1.77 | 1.80 | 1.80 |

A receipt needs 0.500 s of round trips to its nearest quorum, and the longer of two queues: 0.002 s to send 67 copies of the proof over its uplink, and 0.000 s for 34 verifications on all cores of the running validators. Each is the 99th percentile for this run's arrivals. A verification costs 1.00 ms in a full batch on generator 0.

The last certificate can arrive at T + 0.000 s, 1.5 round trips after its request. A report needs 3 further round trips of 0.250 s, and the validator's own verification of every proof, which can end at T + 0.000 s. A result needs half a round trip more. Signatures, connections and disks count as free.

| Median host, percent of its cores | Proofs | Signatures | Connections | Consensus, storage | Sending, receiving | Kernel, other | Stolen | Waiting for the disk | Waiting | Disk busy, % | Mbit/s out | Mbit/s in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| T − 5 to T − 2.35, when 90% of the burst has a receipt | 46 | 7 | 6 | 5 | 3 | 19 | 7 | 0 | 6 | 28 | 315 | 315 |
| The same, on the busiest host | 50 | 7 | 6 | 4 | 3 | 17 | 11 | 0 | 2 | 41 | 315 | 316 |
| T to T + 1.07, when 90% have reported | 0 | 0 | 3 | 2 | 1 | 10 | 2 | 0 | 81 | 2 | 15 | 11 |
| The same, on the busiest host | 0 | 0 | 2 | 3 | 3 | 10 | 47 | 1 | 36 | 7 | 15 | 11 |
| T + 1.07 to T + 1.77, when 90% have a result | 0 | 0 | 3 | 0 | 2 | 7 | 3 | 0 | 85 | 1 | 5 | 3 |
| The same, on the busiest host | 0 | 0 | 2 | 4 | 4 | 8 | 39 | 1 | 41 | 14 | 5 | 3 |

- Before T, idle cores wait for requests. From T to its report, a live validator waited on average for `ballots` 0.359 s, `stored` 0.196 s, `manifests` 0.171 s, `closed` 0.161 s, `proposal` 0.119 s, `disk` 0.028 s, `requests` 0.012 s, `fetch` 0.005 s.
- The timelines of round 1 show that the process was paused, or got no processor (up to 0.360 s, validator-12, validator-17, validator-20, validator-21, validator-22, 28 more).
- The 120 slowest receipts took at least 1.32 s. They waited 0.777 s longer than the median for the votes, while the median host was 98% busy. 78% were sent during the fault pause of 33 validators, against 35% of all. 52% were sent in the second from T − 4, against 22% of all. 47% were sent in the second from T − 5, against 21% of all.
- Validator 73 reported round 1 last, after 1.09 s, against 1.05 for the median. The tail from the 90% is 0.012 s. The reason is a slower machine. Its wait `disk` took 0.066 s, against 0.023. Since the burst began, its CPU time was 13.7 s, against 12.6. The hypervisor took 16% of its host, against 5%.

### What changed between the runs

- **The spike's wait for verdicts** had a p99 of 1.10 s in run 2, and 0.21 and 0.32 s afterwards. It was worst for batches that were sent just after the pause, whose assigned validators were not yet suspected.
  [Backups now start sooner](batched-admission.md). Background verification also yields to receipts, and the two changes were not measured separately.
- **A hosted bank's result** came 0.96 s after the report in run 1, because the processor read the record on a new connection. It now takes about 0.45 s.
- **From sealing to the notarization** took 0.64 s in run 1, and 0.47 to 0.57 s [since the record is computed early](report-latency.md). The limit is 0.375.
- **In run 5, one validator waited until T + 1.92 s for a request,** and an exact quorum waited for it. That is the timeout of a notice. Reading the code showed a race that leaves a
  processor's notice pending after its request, and C has the fix. We did not reproduce it, so it may not be the cause: run 6, without processors, had such a wait of 1.74 s too.

### What stands in the way

1. **A sender uploads each proof 100 times.** That limits a processor with 1 Gbit/s to about 80 of these proofs a second. So these workloads have 8 or 16 equal processors, and the real
   distribution, whose largest has 42% of the banks, cannot run yet. It also sets the spike's tail. In runs 2 and 9, one machine of independent banks had a median of 3.3 and 2.0 s in the spike, against
   0.8 to 1.2 s on the others. In run 6, where each machine sends 200 banks' proofs in 2 s, their medians ranged from 1.0 to 7.4 s. Relays remove those copies.
2. **In the spike the validators have no idle time:** 46 to 48% of their cores verify, 18 to 20% are in the kernel and the tunnel, and 7% are stolen. Each round trip then takes about 0.12 s longer at the slowest of 67.
3. **Otherwise the tail is still the most starved host of an exact quorum,** while the median host is half idle. At 320 a second, proofs run in short batches and cost 2.6 ms each with the second verification, against 1.0 in a full batch.
4. **The report** waits until T + 0.6 s for submissions that straddle the deadline and need witnesses. The limit omits that round trip.

No run had production-size forests, AVX2 validators, liars, slow start or a holdout.

## Relays

Question, written before the runs: with relayed proofs, can 30 processors take part, the largest with 42% of the banks, and is the receipt's p99 still within 1 s despite the extra half round trip?
What do the pieces cost validators that had no idle time in the spike? And what do production-size forests, liars and a large holdout change?
One machine cannot tell, because each relay sends n² pieces, and 67 live validators need about 270 cores in the spike.
