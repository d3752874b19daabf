# A validator's size, and its check of its limits

## Problem

With a hard limit of 1,024 descriptors and 600 banks, a validator of release 0.4.2 admitted 224 connections and evicted the rest. 376 of 600 submissions failed. Its log, `/ready`,
its metrics and `zkpot status` all showed a healthy validator. The manual had figures only for 600 banks, and two different ones for descriptors.

## Design

One table in `zkpot-node` has each formula as a list of terms. The validator evaluates it, and a test prints it and requires those rows in the manual.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What does a low limit do? | It is reported. | A refusal to start. A change that adds banks would then stop every undersized validator at its next restart, perhaps a quorum. |
| Does `zkpot status` fail? | No. | A validator's word is not evidence, so one faulty validator could fail every member's check. |
| When is it compared? | After each round, and once a minute. The inputs are six numbers. | A hook on each change, which misses a larger benchmark and a changed kernel setting, and needs the change's content. |
| When is it logged? | Whenever one of its two numbers changes. | In every round. |
| Which disk figure? | The file system's size. | Its free space, which falls as the week's rounds are written. `ZkpotDiskLow` covers that. |

## The coefficients

They are fitted by rounding a few measurements up, so they are minimums for similar traffic, and not a model. The runs at full size are in [where the time goes](where-the-time-goes.md).

| Term | Measurement |
| --- | --- |
| Cores: 0.5 + 0.00025 B | 12,000 banks send 320 submissions a second in the last 30 s. The median host of four cores was 52% busy with direct uploads, 82% in the first run with relays, and 55% in the third. The formula gives 3.5 cores, or 88%. |
| Cores: 0.65 C / T | The tables of 256 million cells take 166 CPU-s with AVX2, and must fit a round. |
| Memory: 700 + 0.15 B | 12,000 banks on 15 million cells took 0.8 to 1.1 GiB, of which 448 MiB are reserved for a burst. Relays can hold 400 MiB more, and [queued proofs](next-limits.md#the-queue-of-proofs) 1,500 MiB. The formula gives 2.6 GiB. |
| Memory: 12.5 C | A new holdout of 256 million cells in every round takes 4 GiB. A single one of 216 million took 1,665 MiB beside 3,000 banks, where the formula gives 3,617. |
| Disk: 0.026 B R / T | A week of 600 banks took 12 GB with proofs of 15 KB, which is 5 KB more for each. 1,000 trees have a proof of 21 KB. |
| Disk: 20 C | Ten files of two bytes a cell: a week of daily holdouts, the next one, the public benchmark and an upload. It is counted, and not measured. |
| Uplink: 0.012 B | 12,000 proofs of 16 KB, half of them relayed, took 86 Mbit/s each way over the last 30 s. If all are relayed and have 20 KB, they take 110 by calculation. The formula gives 144. |
| Uplink: 30 B D / V / T | Two thirds of the validators send every bank's download within half a round, at 80% of their uplink. Processors need less. |
| Descriptors | They are the constants by which the API divides its limit. |

## The formulas beside the runs at full size

The runs are [those with relays](where-the-time-goes.md#relays) and [that of the large holdout](holdout-compression.md), on hosts with AVX-512.

| Resource | Formula | Measured | Verdict |
| --- | --- | --- | --- |
| Cores | 3.5 | 2.3 on the median host in the last 30 s, of which 1.1 verify and 0.6 are the kernel and the tunnel | Kept. AVX2 verifies about 1.6 times slower, which gives 3.0. |
| Memory, 15 million cells | 1,728 MiB | 778 to 912 MiB on the busiest validator of five runs | Raised to 2,688. It held, but only with a queue of 512 MiB, which now grows with the banks. |
| Memory, 216 million cells and 3,000 banks | 3,617 MiB | 1,665 MiB, with one holdout | Kept for a holdout in every round. |
| Uplink, without downloads | 149 Mbit/s | 82 each way, with 63% relayed; 265 in the spike | Kept. If all are relayed, that is 130. |
| Descriptors | at most 65,536 | not reached | The maximum left 53,760 connections for 65,536 banks, and is removed. |

No run at full size had AVX2, or a download that the validators' uplinks limited.

## Five years

Four validators stored one round of 12,000 submissions, whose proofs were [padded](../experiments/limits) to 17,320 bytes, and packed it as a period of its own.

| File | Bytes | With 100 validators |
| --- | --- | --- |
| The pack: the record and the senders' signatures | 3,313,432, or 276 for each submission | 9 KB more, for two certificates |
| A shard, of which two restore the proofs | 104,001,683, or 1.0008 times half of the proofs | 1/34 of the proofs. `retention = "full"` keeps the 34 data shards and its own. |
| The log | the proofs, and 765 for each submission | Up to 4,700 for each, because a certificate has over 4 KB. A round at full size took 251 MB, with 194 MB of proofs and up to 17 MB of zeros. |
| The log's index | 178 for each submission | the same, at full size |
| The record's index, for at most 65,536 rounds | 91,136 | the same |
| A period's state | 937,806 | the same |

Five years have 262,980 rounds and 1,826 holdouts of 434 MB. A holdout that is used in two periods is in the shards of both. The log has up to eight days, because a period is pruned seven days after its end.
The manual's table is those products, and no ledger of that age was built.
