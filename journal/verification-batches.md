# Which proofs wait for a full batch

## Problem

On four-core machines a proof cost a validator 5.4 ms over a round, against 1.4 ms in a batch. A report waited for the second verification of every tied proof: 6.7 s with 12,000 banks and 29 s with 65,536.
And the queue was in order of arrival, with batches limited by bytes, so 1,200 members with costly invalid proofs made every later bank lose its round.

## Method

`zkpot-bench run` with one validator, which shared three cores of a Zen 5 with the load generator. 70% of the models were forests of 16 trees, and 30% networks of 16 units.
Times are each thread's CPU time. "Before" already has proof version 3. Each cell is one run unless it lists several, and the host was busy, so differences below 15% are noise.
`ZKPOT_DISABLE_SIMD=avx512` selects AVX2 only for the first verifier; dalek kept AVX-512.

## Where the time went

A batch has a fixed cost: one sum over the key, which has a point for every 64 columns. On 500,000 rows it equals several proofs.

| First verification | Arrivals a second | Mean batch | ms per proof, before | Now |
| --- | --- | --- | --- | --- |
| 10,000 rows, AVX-512 | 320 | 1.7 | 1.23, 1.26 | 1.39 |
| | 2,400 | 23.5 | 0.78 | 0.71 |
| 10,000 rows, AVX2 | 320 | 2.0 | 2.15 | 2.28 |
| | 2,400 | 28.9 | 1.37 | 1.09 |
| 500,000 rows, AVX2 | 320 | 4.4 | 3.37 | 3.94 |

The batch sizes are those of the new build, whose rule for these proofs is the same.

| Suspect | Finding |
| --- | --- |
| Small batches in the spike | Wrong guess. A backlog fills the batches by itself. |
| Small batches before the spike | They raise the cost of a proof by 60 to 110%, but only while a core would otherwise be idle. |
| The second verification | It ran one proof at a time: 4.0 ms each on 10,000 rows, and 13.8 ms on 500,000. For a tenth of the banks, that added 0.45 and 1.4 ms to every proof. |
| Mixed shapes | By reading: a batch pays the fixed cost of its widest shape once, and each table adds only a point for 64 of its rows. Sorting by shape would pay it twice. |
| Key renewal | By reading: it runs once an hour, and replaces a key only when the successor is complete. No run was that long. |
| The start | Dalek's keys are built on one thread, and took at least 6 CPU-s on 500,000 rows. A short run counts them. |

So the gap has two parts of similar size. The second verification was waste: on 500,000 rows it now adds 0.75 to 0.9 ms to a proof instead of 1.4, and on 10,000 rows its further leaders use up the gain. Short batches buy latency with idle time.

## Receipts do not wait for a batch

[A variant](../experiments/receipt-interval) started a partial batch of these proofs only after an interval. On 500,000 rows with AVX2, at 320 arrivals a second:

| Interval | Mean batch | ms per proof | Receipt p50, p99 in ms |
| --- | --- | --- | --- |
| **None** | 4.5 | 3.89 | 46, 85 |
| 25 ms | 8.0 | 3.73 | 61, 102 |
| 100 ms | 26.7 | 2.47 | 145, 212 |

Closing this part of the gap frees half a core, and costs every receipt 100 ms. We kept the latency, because the batches grow by themselves once that core is needed.
A backup's proof also counts as awaited, because its assigned validator may have failed unnoticed. Two further runs shared their cores with a test suite: with no interval the validator starved, and 203 of 480 receipts missed
the round of 6 s; with 25 ms the p99 was 401 ms.

## Everything else does

Before its round's deadline, a batch of admitted proofs or of leaders starts only when it is full, or 500 ms after the previous one. After the deadline the idle workers divide the queue at once.
The interval keeps a small consortium's backlog short, and bounds how long a pending proof demotes its bank's next one. These batches still pause while every foreground worker is busy.
The effect on admitted proofs was not measured by itself, because one validator defers none.

| Second verification, ms per confirmed proof | Before | Now |
| --- | --- | --- |
| 10,000 rows, 320 a second | 4.0, 3.8 | 2.7, 2.4 |
| 500,000 rows, 320 a second | 13.8 | 5.2, 5.8 |

## Ties

The rule pays a whole tie that touches the last position. Its share rounds down to zero only if it covers fewer than about 1.2 √(size) positions, with the default pool and 12,000 banks, so skipping such ties ahead would seldom help.
Only a paid proof is ever required. A bank's rank can only fall while its best score stays, so each rewarded proof is a leader from its arrival on, and can be confirmed then.

| Change | Reason |
| --- | --- |
| Leaders run on all but one background worker, instead of one at a time. | One core did not keep up with a large tie. |
| The leaders are the best 15% of the submissions so far, instead of 10%, up to the number of positions. After the deadline all positions count. | A large tie near the last position otherwise became a leader only at the end. It costs 14 to 39% more confirmations in the runs above. Confirming every current leader would cost 3.3 times the positions, by calculation. |
| A submission leads only once the first verifier has accepted it. | Invalid proofs with perfect scores displaced all real leaders, whose confirmations then began with the record. |
| A bank's improved submission is confirmed ahead too. | Otherwise all of them waited for the record. [The weight](sender-weight.md) now bounds the work. |

12,000 banks submitted logistic regressions on 64 rows over new connections, and 8,160 were rewarded. Deadline to report:

| Arrivals a second | Before | Now |
| --- | --- | --- |
| 600 | 2.6 s | 0.08 s; all were confirmed as leaders |
| 1,000, which exceeds the three cores | 4.0 s | 2.1 s; half were confirmed as leaders |
| 1,000, beside a build and a test suite: four alternating pairs | 5.1, 14, 6.2, 10.1 s | 14, 1.5, 5.5, 4.7 s |

The last row shows only that other processes starve the background threads, which waited for a core for up to 95 s in total. At 14 s the report came with the next round, without the rest of its confirmations.
These proofs have almost no fixed cost, so the gain is that of the idle cores alone.

A report still waits for whatever exceeds the idle cores. If all 12,000 proofs on 500,000 rows tie, they need about 60 s of such a core in addition. What stands in the way is dalek's cost for each proof, mostly
additions and the square roots of decompression, which it cannot share with the first verifier and stay independent. One untried saving is to add a batch's hints before the constant-time sum, as the first verifier does.

## Fairness

Each bank has a virtual clock, and a proof is ordered by when it would end on its bank's equal share of four cores. A batch is limited to 320 ms of estimated cost.

| Option | Decision |
| --- | --- |
| Shares among the banks that are queued now | Rejected by reasoning. The order would depend on each validator's backlog, and stretch the steps between backups. |
| A queue for each class of cost | Rejected by reasoning. Each class would run its own short batches. |
| Exact costs | Rejected by reasoning. With 12,000 banks, all backups of forests would precede the assigned proofs of networks by 23 s, and a quorum would verify 85% of a mixed burst instead of 51%. |
| **Costs up to 16 ms count alike** | Kept. |

Three of four validators ran on one busy core each. 1,200 of 12,000 members sent an invalid proof from T − 6 s to T − 3 s, and 15 honest banks a logistic regression from T − 2.5 s to T − 1 s.

| The members' proofs | Slowest honest receipt, before | Now |
| --- | --- | --- |
| 2,048 trees of 256 leaves, on 50,000 × 512 | 8.9 s | 0.22 s |
| 16 trees of 16 leaves, on 500,000 × 512 | release 0.4.2, on two cores each: all 15 lost the round | 5.7 s, and none lost; the report came at T + 4.4 s |

The second row is the gain of proof version 3, because those forests count like the honest proofs. A first attempt showed 13 ms, but its forged proofs ended in an invalid point, which is refused early.
In the first row's run of the new build, 335 of the senders of invalid proofs got `no_quorum` instead of `invalid_proof`. One validator was starved; we did not trace it further.
