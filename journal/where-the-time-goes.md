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

**With 500,000 rows and 30 processors, the receipt's p99 is 1.01 and 1.15 s. That is just over twice the limit of two round trips, and misses the target of 0.9 s. The spike takes 3.0 s, against a target of 1 s.
One run lost 2,101 on-time submissions to a fault of the client, which is fixed.**

Each validator again had 4 vCPUs with AVX-512, and 20 generators had 8 each. The three largest processors had a generator to themselves. No host was replaced. From run 3 on, the validators' data was on the machines' own disks,
and in runs 1 and 2 on a loop device, whose kernel threads took about 6% of a host. The links had a delay but no slow start. Processors ran the product's submitter, but not the agent.

### Every run

*Large* means 12,000 forests of 1,000 trees, of which four are trained, on 256 rows: proofs of 12 to 18 KB, at 1.4 to 1.7 ms each. *Full* means the committed workloads: 500,000 rows, 1% of forests with 500 trees, and proofs of 15 to 20 KB.
Runs 1 and 2, 3 to 7, and 8 to 14 each shared a set of machines. Most rows are one run, and the hosts' steal time differs between runs, so small differences mean nothing.

| Run | Code | Proofs | Workload | Receipt p50; p99, s | Relayed | Last report, s | On-time missing |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `d04191af` | large | `target-hosted` | 0.83; 1.71 | 54% | 1.97 | 0 |
| 2 | the same | large | `target-hosted-spike` | 1.22; 3.77 | 54% | 3.69 | 0 |
| 3 | `22f45240` | large | `target-hosted` | 0.74; 1.42 | 67% | 4.34 | 0 |
| 4 | that, with votes on headers | large | `target-hosted-spike` | 0.57; 2.31 | 47% | 1.05 | 0 |
| 5 | `22f45240` | large | `target-hosted-spike` | 0.70; 2.18 | 48% | 2.87 | 0 |
| 6 | `c84cabf0`, yielding to steal time | large | `target-hosted` | 0.74; 1.50 | 53% | 7.77 | 0 |
| 7 | as run 4 | large | `target-hosted` | 0.61; 3.44 | 51% | 4.78 | 0 |
| 8 | `ab471759` | large | `target-hosted`, but the 33 lie | 0.64; 1.12 | 36% | 3.22 | 0 |
| 9 | the same | 105 KB | `relay-lone-bank`, 12 banks on 20 Mbit/s | 1.00; 1.11 | 100% | 0.90 | 0 |
| 10 | the same | full | `target-hosted` | 0.62; 21.1 | 5% | 6.88 | **2,101** |
| 11 | `c4a0921f` | full | `target-hosted` | 0.76; **1.01** | 63% | 1.86 | 0 |
| 12 | the same | full | `target-hosted-spike` | 0.80; **2.96** | 66% | 3.94 | 0 |
| 13 | the same | full | `target-hosted`; invalid, because the three largest processors started too late | 0.57; 0.83 | 6% | 2.34 | |
| 14 | the same | full | `target-hosted` | 0.75; **1.15** | 61% | 1.98 | 0 |

The checker read every history. Run 10 has one violation of `delivered_is_recorded` for each lost submission, and the others have none. No relay needed a repair.
In run 8, 11 validators corrupted their pieces, 11 withheld pieces and verdicts, and 11 lied to banks and peers.

### Run 11: `target-hosted`

This and the next table omit the lists of starved machines.

Rounds: 1. Receipts: 11958. Validators: 100, of which at least 67 were live. Hosts: 100, with 400 cores in all. Load generators: 20. T is the deadline.
**The receipt's p99 is 1.01 s, against a limit of 0.625 s.**
**The last live validator reports after 1.86 s, against a limit of 0.988 s.**

| Phase, in seconds | Limit | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- |
| The generator starts the request | 0.000 | 0.000 | 0.002 | 0.009 | 0.046 |
| A quorum of votes | 0.375 | 0.479 | 0.556 | 0.634 | 0.770 |
| Then 34 verdicts | 0.000 | 0.000 | 0.003 | 0.013 | 0.049 |
| Then a quorum of acks | 0.250 | 0.295 | 0.351 | 0.430 | 0.503 |
| **Receipt** | 0.625 | 0.764 | 0.894 | 1.01 | 1.11 |
| Of a proof that was uploaded directly |  | 0.582 | 0.706 | 0.834 | 0.950 |
| Of a proof that was relayed |  | 0.819 | 0.918 | 1.03 | 1.11 |
| A live validator has answered every request, after T | 0.000 | 0.031 | 0.149 | 0.354 | 0.354 |
| It closes | 0.238 | 0.747 | 0.761 | 0.786 | 0.786 |
| It seals | 0.363 | 0.916 | 0.927 | 0.944 | 0.944 |
| It has the notarization | 0.738 | 1.40 | 1.41 | 1.43 | 1.43 |
| It decides | 0.863 | 1.57 | 1.58 | 1.59 | 1.59 |
| It has stored the record | 0.863 | 1.60 | 1.61 | 1.72 | 1.72 |
| It has verified every proof | 0.000 | 0.196 | 0.483 | 0.505 | 0.505 |
| **It reports, after T** | 0.988 | 1.84 | 1.86 | 1.86 | 1.86 |
| A bank has its result, after T | 1.11 | 2.40 | 2.46 | 2.48 | 2.61 |

A receipt needs 0.500 s of round trips to its nearest quorum, and the longer of two queues: 0.125 s to send 67 copies of the proof over its uplink, or as many pieces and to relay them if that is faster, and 0.000 s for 34 verifications on all cores of the running validators. Each is the 99th percentile for this run's arrivals. A verification costs 1.05 ms in a full batch on generator 0.

The last certificate can arrive at T + 0.238 s, 1.5 round trips after its request. A report needs 3 further round trips of 0.250 s, and the validator's own verification of every proof, which can end at T + 0.000 s. A result needs half a round trip more. Signatures, connections and disks count as free.

| Median host, percent of its cores | Proofs | Signatures | Connections | Consensus, storage | Sending, receiving | Kernel, other | Stolen | Waiting for the disk | Waiting | Disk busy, % | Mbit/s out | Mbit/s in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| T − 30 to T − 2.43, when 90% of the burst has a receipt | 28 | 3 | 4 | 4 | 3 | 16 | 3 | 1 | 38 | 9 | 82 | 81 |
| The same, on the busiest host | 34 | 3 | 4 | 5 | 3 | 7 | 39 | 0 | 4 | 25 | 85 | 81 |
| T to T + 1.86, when 90% have reported | 3 | 0 | 2 | 4 | 2 | 11 | 3 | 0 | 75 | 3 | 20 | 17 |
| The same, on the busiest host | 7 | 1 | 2 | 3 | 3 | 6 | 50 | 0 | 27 | 5 | 19 | 16 |
| T + 1.86 to T + 2.46, when 90% have a result | 0 | 0 | 3 | 3 | 2 | 8 | 2 | 0 | 83 | 0 | 7 | 4 |
| The same, on the busiest host | 0 | 0 | 2 | 3 | 3 | 8 | 53 | 1 | 30 | 5 | 39 | 4 |

- Before T, idle cores wait for requests. From T to its report, a live validator waited on average for `bank` 0.594 s, `ballots` 0.324 s, `stored` 0.240 s, `manifests` 0.198 s, `closed` 0.171 s, `verifier` 0.141 s, `proposal` 0.123 s, `disk` 0.035 s, `fetch` 0.007 s, `requests` 0.006 s.
- The timelines of round 1 show that a bank held votes without sending its admission (up to 0.603 s, bank-11463, bank-2787); the process was paused, or got no processor (up to 0.323 s, validator-12, validator-17, validator-20, validator-21, validator-22, 28 more).
- 7499 of 11958 proofs were relayed, and 0 of those were repaired, by 0 uploads. A submitter sent on average 618 KB of proofs and pieces for each, instead of 1613 KB.
- The 120 slowest receipts took at least 1.01 s. They waited 0.168 s longer than the median for the votes, while the median host was 50% busy. 72% waited last for validator 49, against 19% of all. 99% were sent during the fault pause of 33 validators, against 40% of all. 45% were sent in the second from T − 12, against 3% of all.
- Validator 43 reported round 1 last, after 1.86 s, against 1.84 for the median. The tail from the 90% is 0.005 s. The reason is waiting for others. Its wait `bank` took 0.639 s, against 0.603. Since the burst began, its CPU time was 43.6 s, against 49.3. The hypervisor took 1% of its host, against 3%.

### Run 12: `target-hosted-spike`

Rounds: 1. Receipts: 12000. Validators: 100, of which at least 67 were live. Hosts: 100, with 400 cores in all. Load generators: 20. T is the deadline.
**The receipt's p99 is 2.96 s, against a limit of 0.625 s.**
**The last live validator reports after 3.94 s, against a limit of 0.750 s.**

| Phase, in seconds | Limit | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- |
| The generator starts the request | 0.000 | 0.000 | 0.003 | 0.009 | 0.046 |
| A quorum of votes | 0.375 | 0.503 | 1.04 | 1.52 | 1.93 |
| Then 34 verdicts | 0.000 | 0.001 | 1.08 | 1.37 | 1.63 |
| Then a quorum of acks | 0.250 | 0.299 | 0.527 | 0.913 | 1.75 |
| **Receipt** | 0.625 | 0.805 | 2.37 | 2.96 | 3.58 |
| Of a proof that was uploaded directly |  | 0.580 | 2.13 | 2.45 | 3.31 |
| Of a proof that was relayed |  | 0.858 | 2.48 | 3.05 | 3.58 |
| A live validator has answered every request, after T | 0.000 | 0.014 | 0.023 | 0.031 | 0.031 |
| It closes | 0.000 | 0.014 | 0.023 | 0.031 | 0.031 |
| It seals | 0.125 | 0.198 | 0.214 | 0.222 | 0.222 |
| It has the notarization | 0.500 | 0.674 | 0.686 | 0.695 | 0.695 |
| It decides | 0.625 | 0.858 | 0.869 | 0.878 | 0.878 |
| It has stored the record | 0.625 | 0.882 | 0.898 | 0.921 | 0.921 |
| It has verified every proof | 0.000 | 0.052 | 0.934 | 2.25 | 2.25 |
| **It reports, after T** | 0.750 | 1.07 | 2.02 | 3.94 | 3.94 |
| A bank has its result, after T | 0.875 | 1.68 | 1.80 | 2.58 | 3.51 |

A receipt needs 0.500 s of round trips to its nearest quorum, and the longer of two queues: 0.125 s to send 67 copies of the proof over its uplink, or as many pieces and to relay them if that is faster, and 0.000 s for 34 verifications on all cores of the running validators. Each is the 99th percentile for this run's arrivals. A verification costs 1.31 ms in a full batch on generator 0.

The last certificate can arrive at T + 0.000 s, 1.5 round trips after its request. A report needs 3 further round trips of 0.250 s, and the validator's own verification of every proof, which can end at T + 0.000 s. A result needs half a round trip more. Signatures, connections and disks count as free.

| Median host, percent of its cores | Proofs | Signatures | Connections | Consensus, storage | Sending, receiving | Kernel, other | Stolen | Waiting for the disk | Waiting | Disk busy, % | Mbit/s out | Mbit/s in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| T − 5 to T − 0.91, when 90% of the burst has a receipt | 50 | 4 | 5 | 7 | 4 | 18 | 9 | 0 | 4 | 9 | 265 | 243 |
| The same, on the busiest host | 35 | 6 | 5 | 8 | 4 | 5 | 37 | 0 | 2 | 14 | 300 | 246 |
| T to T + 2.02, when 90% have reported | 23 | 0 | 3 | 3 | 1 | 10 | 10 | 0 | 51 | 0 | 32 | 7 |
| The same, on the busiest host | 77 | 0 | 2 | 4 | 1 | 11 | 6 | 0 | 0 | 1 | 9 | 7 |

- Before T, idle cores wait for requests. From T to its report, a live validator waited on average for `ballots` 0.331 s, `verifier` 0.294 s, `manifests` 0.197 s, `closed` 0.180 s, `stored` 0.159 s, `proposal` 0.121 s, `disk` 0.028 s, `requests` 0.014 s, `fetch` 0.006 s.
- The timelines of round 1 show that proofs waited for the verifiers (up to 2.88 s); the process was paused, or got no processor (up to 0.330 s, validator-12, validator-17, validator-20, validator-21, validator-22, 28 more).
- 7924 of 12000 proofs were relayed, and 0 of those were repaired, by 0 uploads. A submitter sent on average 564 KB of proofs and pieces for each, instead of 1613 KB.
- The 120 slowest receipts took at least 2.97 s. They waited 1.20 s longer than the median for the votes, while the median host was 98% busy. 100% came from generator 17, against 9% of all. 100% shared the uplink of processor 2, against 9% of all. 89% waited last for validator 60, against 19% of all. 70% were sent during the fault pause of 33 validators, against 35% of all. 95% were sent in the second from T − 5, against 21% of all.
- Validator 3 reported round 1 last, after 3.94 s, against 1.07 for the median. The tail from the 90% is 1.92 s. The reason is a slower machine. Its wait `verifier` took 3.01 s, against 0.000. Since the burst began, its CPU time was 19.3 s, against 17.1. The hypervisor took 45% of its host, against 7%.

### What changed between the runs

- **Packets.** In run 1 the median host was 82% busy or stolen, against 52% without relays. A write to each of 99 peers every 16 ms cost about a sixth of four cores at any load.
  [A flush every 49 ms](relay-service.md), verifiers that pause for waiting pieces, and the other disk brought that to 55% in run 3, and the spike from 3.8 to 2.2 s. They were not measured separately.
- **Reports after 4 s** in runs 3, 6 and 7: a relayed batch that straddled the deadline counted the paused validators as decoding for 3 s. It is now withdrawn like a direct one, and validators close at T + 0.75 s.
- **Lone banks** all relayed in runs 1 to 7, although their links had no limit. They now [measure their uplink](relaying-submitter.md#when-to-relay) first.
- **Run 10.** The largest processor needs 1.7 Gbit/s for direct uploads and has 1. It still relayed almost nothing, queued for up to 37 s, and lost its last submissions. We blamed a decision without feedback, but [the cause](uplink-queue.md#the-cause-of-the-loss) was a mismeasured round trip.

### Votes on headers

[The alternative](../experiments/header-votes) votes at once, and has every validator verify before its ack. Its median is 0.13 s better in both workloads, which is the relay's hop.
Its p99 in the spike is no better, 2.31 s against 2.18. In the ordinary burst it was 3.44 s against 1.42, though with a host that lost 57% of its time instead of 48%.
It makes the slowest validator's verifier part of every receipt, and AVX2 would make that worse. It wins nowhere clearly, so it is not shipped. Each figure is one run, and none had AVX2.

### Starved hosts

In run 3, 96% of the slowest receipts waited for one validator. Samples of its threads show a steal time of 40 to 85% for 13 s, and runnable API threads that waited about ten times as long as they ran.
Its verifiers used about a core meanwhile, so we guessed that it should [leave proofs to the others](../experiments/starved-hosts). In run 6 that cut the busiest host's verification from 28% to 10%, and the p99 stayed at 1.5 s,
while the last report took 7.8 s. A host with that much steal time is a 34th failure, and no scheduling inside it helps.

### What stands in the way

1. **The relay's hop.** A relayed receipt has a median of 0.82 s, against 0.58 s for a direct one. The hop is 0.125 s of that, and the longer batch window and the flush about 0.05 s. A processor with 42% of the banks on 1 Gbit/s must relay at least half.
2. **The slowest host of an exact quorum** adds the other 0.2 s up to the p99, and more when it is starved.
3. **The spike saturates the validators:** half of their time verifies, 18% is in the kernel and the tunnel, and 9% is stolen. Late certificates then make the backups verify too. The wait for verdicts has a p99 of 1.4 s.
   Relays were expected to shorten the spike, and did not: it took 1.0 to 1.3 s with 16 equal processors on 10 Gbit/s, before relays. Run 12 relayed 66% of the proofs, and run 5 48%, probably because a submitter now takes slow validators for a congested uplink.
4. **The report** still waits until T + 0.75 s for submissions that straddle the deadline.

No run had AVX2 validators, slow start, or large forests on 500,000 rows for all banks, whose proofs would take hundreds of core-hours.

## The whole target

Questions, written before the runs: does the whole target settle, with regions, a rolling holdout that every agent downloads, results and an audit, while 33 validators are cut off, crash and return, or lie?
Do the changes to the ranks of verifiers and to the relay decision bring the spike back to 1 s? And what breaks first with 65,536 banks, 24,000 in 2 s, proofs of 100 KB and 256 validators?
One machine cannot tell, because 67 live validators need 150 to 270 cores.

**With a region cut off, the receipt's p99 is 0.96 s against a limit of 0.84, and the last report comes after 2.2 s against 1.15. Both are within twice the limit.
Beside crashes and liars the receipts are too, but the reports take 22 and 14 s. With 250 ms on every link the p99 is 1.06 s, or 2.1 times its limit, and the spike takes 3.2 s. None of these lost an on-time submission.**

Each validator had 4 vCPUs with only AVX2, like those of release 0.4.2's run, and 20 generators had 8 each. No host was replaced. The links had a delay but no slow start.
Processors ran the product's submitter, but not the agent. All proofs were made beforehand, in 15 to 20 core-hours, so no bank waited for its download. Each row is one run, and 0.4.2 was not run again.

| Workload | Commit | Receipt p50; p99, s | Its limit | Report: half; last, s | Its limit | Result p99, s | On-time missing | Audit, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `target-forests` with 0.4.2: no processors, holdout or large forests | `a6ae45b` | 17.3; 46.2 | 0.5 | 101; 121 | 1.1 | 111 | 0 | |
| `target`: a region of 33 is cut off | `1892b950` | 0.51; **0.96** | 0.84 | 2.12; **2.20** | 1.15 | 2.54 | 0 | 12.1 |
| `target-crash`: 33 crash and return, then 33 others crash | `1892b950` | 0.56; **1.01** | 0.84 | 2.31; **22.4** | 1.15 | 3.06 | 0 | 12.9 |
| `target-liars`: 33 lie | `6b86ca86` | 0.49; **0.69** | 0.84 | 14.2; **14.3** | 1.23 | 14.6 | 0 | 12.1 |
| `target-hosted`: 250 ms, no holdout, 33 paused | `6b86ca86` | 0.74; **1.06** | 0.5 | 1.99; **6.55** | 0.99 | 2.55 | 0 | 13.6 |
| `target-hosted-spike` | `6b86ca86` | 0.62; **3.18** | 0.5 | 2.57; **6.12** | 0.75 | 3.45 | 0 | 13.1 |

The receipt's limit here is two round trips to the remaining quorum. The tables below add the relay's hop where an uplink needs it. The liars' run beats it, because most liars still gave usable votes.
The checker found no violation in any of these histories. A submission is on time four round trips before the deadline, which is 1.7 s with regions. Of the 526 after that, 19 to 37 were refused as late.
In `target`, all 2,430 agents had the holdout's 30 MB within 41 s of its release, and its table within 52 s. A bank received at most 98 KB in that round besides them.
`6b86ca86` differs from `1892b950` in the submitter's spacing of batches and a fix of its fallback, and has the released product code.

The regions' round trips to a quorum are mostly below 250 ms, so `target-hosted` is the harder workload for a typical receipt. The tables omit the lists of starved machines.

### `target`

Rounds: 1. Receipts: 11963. Validators: 100, of which at least 67 were live. Hosts: 100, with 400 cores in all. Load generators: 20. T is the deadline.
**The receipt's p99 is 0.960 s, against a limit of 0.850 s.**
**The last live validator reports after 2.20 s, against a limit of 1.15 s.**

| Phase, in seconds | Limit | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- |
| The generator starts the request | 0.000 | 0.000 | 0.001 | 0.004 | 0.096 |
| A quorum of votes | 0.430 | 0.298 | 0.494 | 0.573 | 0.894 |
| Then 34 verdicts | 0.000 | 0.000 | 0.011 | 0.034 | 0.056 |
| Then a quorum of acks | 0.420 | 0.233 | 0.357 | 0.466 | 0.728 |
| **Receipt** | 0.850 | 0.508 | 0.833 | 0.960 | 1.33 |
| Of a proof that was uploaded directly |  | 0.493 | 0.882 | 0.958 | 1.33 |
| Of a proof that was relayed |  | 0.541 | 0.816 | 0.971 | 1.19 |
| A live validator has answered every request, after T | 0.000 | 0.192 | 0.247 | 0.356 | 0.356 |
| It closes | 0.494 | 0.873 | 0.924 | 0.982 | 0.982 |
| It seals | 0.604 | 1.10 | 1.20 | 1.20 | 1.20 |
| It has the notarization | 0.934 | 1.59 | 1.62 | 1.63 | 1.63 |
| It decides | 1.04 | 1.84 | 1.87 | 1.89 | 1.89 |
| It has stored the record | 1.04 | 1.86 | 1.90 | 1.93 | 1.93 |
| It has verified every proof | 0.083 | 0.458 | 0.495 | 0.554 | 0.554 |
| **It reports, after T** | 1.15 | 2.12 | 2.14 | 2.20 | 2.20 |
| A bank has its result, after T | 1.23 | 2.45 | 2.52 | 2.54 | 2.85 |

A receipt needs 0.840 s of round trips to its nearest remaining quorum, and the longer of two queues: 0.110 s to send 67 copies of the proof over its uplink, or as many pieces and to relay them if that is faster, and 0.001 s for 34 verifications on all cores of the running validators. Each is the 99th percentile for this run's arrivals. A verification costs 2.88 ms in a full batch on generator 0.

The last certificate can arrive at T + 0.494 s, 1.5 round trips after its request. A report needs 3 further round trips of 0.220 s, and the validator's own verification of every proof, which can end at T + 0.083 s. A result needs half a round trip more. Signatures, connections and disks count as free.

| Median host, percent of its cores | Proofs | Signatures | Connections | Consensus, storage | Sending, receiving | Kernel, other | Stolen | Waiting for the disk | Waiting | Disk busy, % | Mbit/s out | Mbit/s in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| T − 30 to T − 2.45, when 90% of the burst has a receipt | 38 | 5 | 4 | 5 | 4 | 21 | 2 | 1 | 21 | 11 | 75 | 75 |
| The same, on the busiest host | 42 | 6 | 4 | 5 | 4 | 23 | 14 | 0 | 2 | 12 | 76 | 75 |
| T to T + 2.14, when 90% have reported | 4 | 1 | 3 | 3 | 1 | 11 | 0 | 0 | 76 | 2 | 18 | 13 |
| The same, on the busiest host | 11 | 1 | 3 | 4 | 3 | 6 | 50 | 0 | 23 | 9 | 20 | 14 |
| T + 2.14 to T + 2.52, when 90% have a result | 0 | 0 | 4 | 3 | 0 | 11 | 0 | 1 | 82 | 1 | 73 | 4 |
| The same, on the busiest host | 0 | 0 | 7 | 2 | 6 | 1 | 60 | 1 | 24 | 6 | 67 | 4 |

- Before T, idle cores wait for requests. From T to its report, a live validator waited on average for `bank` 0.620 s, `ballots` 0.449 s, `closed` 0.260 s, `stored` 0.252 s, `verifier` 0.235 s, `manifests` 0.205 s, `proposal` 0.052 s, `disk` 0.028 s, `requests` 0.006 s, `fetch` 0.005 s.
- The timelines of round 5 show that a bank held votes without sending its admission (up to 0.634 s, bank-11116, bank-7031, bank-396); proofs waited for the verifiers (up to 0.485 s, validator-0, validator-1, validator-5, validator-7, validator-8, 28 more).
- 5124 of 11963 proofs were relayed, and 0 of those were repaired, by 0 uploads. A submitter sent on average 930 KB of proofs and pieces for each, instead of 1613 KB.
- The 120 slowest receipts took at least 0.960 s. They waited 0.245 s longer than the median for the votes, while the median host was 69% busy. 49% came from the region "asia", against 16% of all. 100% were sent during the fault isolate of 33 validators, against 39% of all.
- Validator 17 reported round 5 last, after 2.20 s, against 2.12 for the median. The tail from the 90% is 0.065 s. The reason is a slower machine. Its wait `verifier` took 0.340 s, against 0.224. Since the burst began, its CPU time was 71.3 s, against 67.1. The hypervisor took 8% of its host, against 2%.

### `target-crash`

| Phase, in seconds | Limit | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- |
| A quorum of votes | 0.430 | 0.309 | 0.497 | 0.673 | 1.31 |
| Then 34 verdicts | 0.000 | 0.000 | 0.046 | 0.068 | 0.098 |
| Then a quorum of acks | 0.420 | 0.243 | 0.359 | 0.463 | 0.725 |
| **Receipt** | 0.850 | 0.559 | 0.840 | 1.01 | 1.76 |
| It closes | 0.494 | 1.10 | 1.15 | 1.21 | 1.21 |
| It seals | 0.604 | 1.33 | 1.42 | 1.45 | 1.45 |
| It decides | 1.04 | 2.05 | 2.09 | 2.10 | 2.10 |
| It has verified every proof | 0.080 | 0.491 | 5.74 | 9.17 | 9.17 |
| **It reports, after T** | 1.15 | 2.31 | 16.9 | 22.4 | 22.4 |
| A bank has its result, after T | 1.23 | 2.66 | 2.71 | 3.06 | 7.95 |

The validators that had restarted 20 s before the deadline reported last, and waited up to 20.7 s for their verifiers. They must verify the proofs that they missed, and then the rewarded ones again,
with a key that takes [22 CPU-s after each start](../docs/performance.md#proofs). We did not separate the two. Banks read their results from the others.

### `target-liars`

| Phase, in seconds | Limit | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- |
| A quorum of votes | 0.430 | 0.272 | 0.397 | 0.442 | 0.510 |
| Then 34 verdicts | 0.000 | 0.004 | 0.030 | 0.050 | 0.171 |
| Then a quorum of acks | 0.420 | 0.208 | 0.240 | 0.316 | 0.365 |
| **Receipt** | 0.850 | 0.493 | 0.619 | 0.693 | 0.801 |
| It closes | 0.567 | 0.562 | 0.612 | 0.796 | 0.796 |
| It seals | 0.677 | 13.6 | 13.7 | 13.7 | 13.7 |
| It decides | 1.12 | 14.1 | 14.1 | 14.1 | 14.1 |
| It has verified every proof | 0.150 | 0.368 | 1.94 | 2.78 | 2.78 |
| **It reports, after T** | 1.23 | 14.2 | 14.2 | 14.3 | 14.3 |
| A bank has its result, after T | 1.30 | 14.4 | 14.5 | 14.6 | 15.5 |

The correct validators closed by T + 0.8 s, and then waited 13.1 s for `Closed` from liars, which the timeline names. The wait ended 3 s after the lies did, at T + 10 s, so liars that persist would probably hold the round until T + S.
Rule S4 needs no liar only if a quorum's announcements are exhaustive. We infer that the 19 submissions which straddled the deadline prevented that. It is the [known issue](../docs/known-issues.md#delayed-rounds) of a bank that reaches no quorum beside a liar,
and at this size some bank does so in every round.

### `target-hosted`

Rounds: 1. Receipts: 11958. Validators: 100, of which at least 67 were live. Hosts: 100, with 400 cores in all. Load generators: 20. T is the deadline.
**The receipt's p99 is 1.06 s, against a limit of 0.625 s.**
**The last live validator reports after 6.55 s, against a limit of 0.988 s.**

| Phase, in seconds | Limit | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- |
| The generator starts the request | 0.000 | 0.000 | 0.001 | 0.006 | 0.021 |
| A quorum of votes | 0.375 | 0.383 | 0.530 | 0.625 | 0.908 |
| Then 34 verdicts | 0.000 | 0.012 | 0.051 | 0.062 | 0.103 |
| Then a quorum of acks | 0.250 | 0.296 | 0.399 | 0.535 | 0.605 |
| **Receipt** | 0.625 | 0.743 | 0.910 | 1.06 | 1.26 |
| Of a proof that was uploaded directly |  | 0.631 | 0.798 | 0.951 | 1.07 |
| Of a proof that was relayed |  | 0.825 | 0.965 | 1.10 | 1.26 |
| A live validator has answered every request, after T | 0.000 | 0.083 | 0.242 | 0.631 | 0.631 |
| It closes | 0.238 | 0.772 | 0.788 | 0.799 | 0.799 |
| It seals | 0.363 | 0.934 | 0.946 | 0.968 | 0.968 |
| It has the notarization | 0.738 | 1.44 | 1.46 | 1.52 | 1.52 |
| It decides | 0.863 | 1.67 | 1.69 | 1.70 | 1.70 |
| It has stored the record | 0.863 | 1.69 | 1.71 | 1.85 | 1.85 |
| It has verified every proof | 0.000 | 0.229 | 0.517 | 2.97 | 2.97 |
| **It reports, after T** | 0.988 | 1.99 | 2.01 | 6.55 | 6.55 |
| A bank has its result, after T | 1.11 | 2.47 | 2.53 | 2.55 | 2.56 |

A receipt needs 0.500 s of round trips to its nearest remaining quorum, and the longer of two queues: 0.125 s to send 67 copies of the proof over its uplink, or as many pieces and to relay them if that is faster, and 0.001 s for 34 verifications on all cores of the running validators. Each is the 99th percentile for this run's arrivals. A verification costs 2.47 ms in a full batch on generator 0.

The last certificate can arrive at T + 0.238 s, 1.5 round trips after its request. A report needs 3 further round trips of 0.250 s, and the validator's own verification of every proof, which can end at T + 0.000 s. A result needs half a round trip more. Signatures, connections and disks count as free.

| Median host, percent of its cores | Proofs | Signatures | Connections | Consensus, storage | Sending, receiving | Kernel, other | Stolen | Waiting for the disk | Waiting | Disk busy, % | Mbit/s out | Mbit/s in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| T − 30 to T − 2.32, when 90% of the burst has a receipt | 39 | 5 | 4 | 4 | 3 | 22 | 2 | 1 | 21 | 9 | 74 | 74 |
| The same, on the busiest host | 37 | 7 | 5 | 5 | 4 | 25 | 15 | 0 | 1 | 16 | 74 | 74 |
| T to T + 2.01, when 90% have reported | 5 | 1 | 2 | 2 | 1 | 10 | 0 | 0 | 77 | 2 | 19 | 15 |
| The same, on the busiest host | 66 | 2 | 3 | 4 | 2 | 14 | 9 | 0 | 1 | 3 | 19 | 16 |
| T + 2.01 to T + 2.53, when 90% have a result | 0 | 0 | 2 | 3 | 1 | 7 | 1 | 0 | 86 | 0 | 6 | 4 |
| The same, on the busiest host | 72 | 0 | 1 | 5 | 2 | 12 | 8 | 0 | 0 | 1 | 4 | 4 |

- Before T, idle cores wait for requests. From T to its report, a live validator waited on average for `bank` 0.564 s, `ballots` 0.392 s, `stored` 0.287 s, `verifier` 0.271 s, `manifests` 0.205 s, `closed` 0.163 s, `proposal` 0.133 s, `disk` 0.030 s, `fetch` 0.006 s, `requests` 0.006 s.
- The timelines of round 1 show that proofs waited for the verifiers (up to 4.78 s, validator-71); the process was paused, or got no processor (up to 0.390 s, validator-12, validator-17, validator-20, validator-21, validator-22, 28 more).
- 4783 of 11958 proofs were relayed, and 0 of those were repaired, by 0 uploads. A submitter sent on average 976 KB of proofs and pieces for each, instead of 1613 KB.
- The 120 slowest receipts took at least 1.06 s. They waited 0.236 s longer than the median for the votes, while the median host was 73% busy. 44% came from generator 18, against 21% of all. 44% shared the uplink of processor 1, against 21% of all. 67% waited last for validator 69, against 22% of all. 98% were relayed, against 40% of all. 99% were sent during the fault pause of 33 validators, against 40% of all.
- Validator 71 reported round 1 last, after 6.55 s, against 1.99 for the median. The tail from the 90% is 4.54 s. The reason is a slower machine. Its wait `verifier` took 5.42 s, against 0.191. Since the burst began, its CPU time was 92.5 s, against 67.1. The hypervisor took 13% of its host, against 2%.

### The spike

| Phase, in seconds | Limit | Half | 90% | 99% | Last |
| --- | --- | --- | --- | --- | --- |
| A quorum of votes | 0.375 | 0.314 | 1.52 | 2.00 | 2.37 |
| Then 34 verdicts | 0.001 | 0.031 | 1.08 | 1.50 | 1.69 |
| Then a quorum of acks | 0.250 | 0.281 | 1.07 | 1.68 | 2.40 |
| **Receipt** | 0.625 | 0.623 | 3.02 | 3.18 | 3.49 |
| It closes | 0.000 | 0.147 | 0.163 | 0.208 | 0.208 |
| It seals | 0.125 | 0.374 | 0.391 | 0.405 | 0.405 |
| It decides | 0.625 | 1.10 | 1.11 | 1.12 | 1.12 |
| It has verified every proof | 0.000 | 1.47 | 2.30 | 4.44 | 4.44 |
| **It reports, after T** | 0.750 | 2.57 | 3.61 | 6.12 | 6.12 |
| A bank has its result, after T | 0.875 | 2.71 | 2.91 | 3.45 | 3.66 |

From T − 5 s until 90% had a receipt, the median host spent 48% on proofs, 21% on its other threads and 18% in the kernel. 8% was stolen, and 3% idle.

On other machines with AVX-512, we tried to protect the votes of starved hosts. Each of the last nine rows is one spike of 4,000 in 1.67 s. Three spikes shared a run, 15 s apart, and the 33 were paused throughout.
Steal time changed from spike to spike, so replacing hosts did not help: after the first row we replaced 14 starved ones, and the next run had new ones.

| Code | Verifiers' policy | Receipt p50; p99, s | Vote p99 of the median; slowest validator, s |
| --- | --- | --- | --- |
| Before `9fe5149a`, the committed spike | default | 1.00; 4.32 | 0.78; 3.58, with 65% stolen |
| The same | default | 0.64; 3.05 | 0.66; 2.27, with 41% stolen |
| `9fe5149a` | default | 2.00; 2.52 | 0.60; 1.88, with 58% stolen |
| | `SCHED_IDLE` | 1.44; 1.81 | 0.61; 0.98 |
| | `SCHED_IDLE`, and no pinned thread | 1.58; 2.09 | 0.60; 1.23 |
| `9fe5149a`, a second run | `SCHED_IDLE` | 1.37; 1.63 | 0.59; 1.02 |
| | default | 1.26; 1.64 | 0.60; 0.88 |
| | `SCHED_IDLE` | 1.35; 1.57 | 0.59; 0.98 |
| `e0d9449f`, before the new ranks and pings | default | 1.39; 1.68 | 0.68; 0.99 |
| | default | 1.72; 2.15 | 0.58; 1.68 |
| | default | 1.53; 2.04 | 0.57; 1.45 |

The receipt's p99 follows the slowest validator. Where that one took about 1 s, it was 1.6 to 1.8 s with either code and either policy. So these runs show no gain of the new ranks, and none of `SCHED_IDLE`.

### What stands in the way

1. **A receipt at 250 ms** has a median of 0.63 s directly and 0.83 s through a relay, which 40% need. The slowest of 67 hosts adds the rest: one was last for 67% of the slowest receipts.
2. **The spike** needs more CPU time than four cores have in 2 s: 2,600 verifications each, while requests and the kernel take two cores. The verifier is at [1.8 times its arithmetic limit](verifier-roofline.md).
3. **The last report** waits for the slowest validator's own verification of every proof. One slow host took 6.5 s where 90% took 2.0, and restarted ones 22 s.
4. **Liars** delay the report whenever submissions straddle the deadline.

No run had slow start, 12,000 real agents, or production-size forests for more than 1% of the banks. [The next limits](next-limits.md) has the runs beyond the target.
