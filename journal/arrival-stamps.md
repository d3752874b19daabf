# Arrival stamps, and clocks at the deadline

## Problem

A request was stamped once the API had read it, behind a queue of TLS handshakes. A saturated validator therefore answered `late` to
on-time banks: 2 of 35,997 in `spike-12000`, 50 of 2,910 in `backlog`, and 53, 17 and 110 of 1,800 in `last-seconds` on one machine.
On a new connection the bank cannot even send its request until the validator has answered.

`tests/saturation.rs` in the node blocks the API threads from 2 s before the deadline until 3 s after it. Before the change it lost all four
on-time submissions that use the client, on TLS and on plaintext.

## Options

| Option | Result |
| --- | --- |
| A margin after the deadline | Rejected. No constant covers a queue, and it admits late banks. |
| Subtract the time that the validator made the connection wait | Rejected by reasoning. A bank could connect early and choose its transaction after the deadline. |
| The transaction id in the ClientHello | Rejected by reasoning. A member who eavesdrops knows the rest of the header, and can try all scores. |
| **A notice: the hash of the id, the validator and the nonce** | Kept. It binds, hides, and differs per validator. It travels as an ALPN entry that no server selects, so 0.1 ignores it, and as a header in `GET /health`. |
| Parse each ClientHello on the accepting thread | Unnecessary. The kernel keeps the time until the handshake starts. |
| `SO_TIMESTAMP` on every read | Rejected by reasoning. A close overwrites the time of coalesced data. |
| **`tcpi_last_data_recv`, read once per notice or request** | Kept. It counts in ticks, so 10 ms are added, and a stamp is never early. |
| A watermark that every connection maintains | Rejected by reasoning: a shared lock and a timer per connection, all round long. |
| **One scan of the sockets at the deadline** | Kept. A connection only records whether its task can run. The scan waits for the listen queue, for unread input, and for unused notices. |

A notice is unauthenticated. Its connection holds `Closed` while the validator has work on it, and for 2 s of the client's own delay. The scan
samples that delay, and charges a client that trickles bytes up to 50 ms per pass. A connection that turns out to be no member's holds nothing.

The client no longer times out a handshake that it could not repeat on time. Near the deadline it also abandons a connection that it began
while proving, whose ClientHello has no notice. The queue of handshakes now holds three connections per bank.

## What the simulator found

With a finite API in the simulator, 25 of the first 4,593 seeds failed. The three that we traced had one cause, in two forms:

- **A validator declined what it had not read yet.** A peer forwarded the transaction more than 2 s after the deadline, while this validator's own copy
  was still in its queue. The decline now waits until that queue is past the skew.
- **A large transaction went to only f + 1 validators**, which were too busy to name it to the others in time. Near the deadline it now goes to all.
  Passing unused notices to the core would spare those uploads, but strangers could fill that set.

One more seed in 60,000 showed that fast validators sealed while the only punctual one still had the request in its queue. An empty `Pending` now
reports such a queue. After that, 50,000 seeds at 4 to 7 validators and 200 at 31 passed at `952dfe6`.

A campaign of 1,008,000 seeds then failed five times, in the client. It gave up when a quorum had refused by its clocks, before the punctual validator had
answered its handshake; it now waits for that one. And a late bank whose handshakes were queued for half a round reported `unreachable` instead of `late`.

**Wrong guess:** a read that is pending means that the connection holds no input. A review found that TLS reads ahead, and that a long poll with a body never reads
again, which held `Closed` until the drain timeout. The scan now observes the task's polls and wake-ups instead.

A bank that reaches only a minority stays exposed to the second form. Its peers cannot tell a slow gateway from one that invents a late transaction.

## Results

`last-seconds` on 32 AVX2 vCPUs that ran nothing else, alternately, at `adff5cf`. That commit also has other work on CPU time per submission.

| Build | Missing of 1,800 | Receipt p99, ms | Worst time to final, ms |
| --- | --- | --- | --- |
| `9688a88` | 0, 0, 0 | 5,209, 5,132, 5,068 | 5,396, 5,163, 5,085 |
| `adff5cf` | 0, 0, 0 | 2,298, 1,227, 1,436 | 1,183, 381, 637 |

`backlog` ran through `run_pinned.sh` on a machine with a load average of 30 to 170 from other work, one run each. "Before" is `e186eca`.
With one core the backlog needs rounds of 60 s or more, because it otherwise outlasts half a round, which is the stated limit.

| Validators' cores | Round, s | Scheduling priority | Seed | Missing of 2,910 before | After | Cause after |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 60 | raised | 53014 | 1,036 | 1 | The generator started it within the last 0.4 s |
| 1 | 60 | raised | 56014 | | 0 | |
| 2 | 30 | raised | 53014, 55014 | | 0, 0 | |
| 2 | 30 | shared | 53014, 54014 | 0, 0 | 0, 0 | |
| 2 | 30 | shared | 53014, 56014 | 785, 868 | 125, 673 | `late` for all but one; the generator lagged by up to 0.5 and 1.5 s |
| 2 | 30 | shared | 55014 | 454 | 238 | 87 `no_quorum`, 53 `overloaded`, 98 `late`; a lag of 0.4 s |
| 1 | 80 | shared | 53014, 56014 | 879, not run | 417, 113 | 417 and 11 `no_quorum`; 99 `late` at a lag of 0.3 s |
| 1 | 30 | shared | 53014 twice, 56014, 57014 | 1,193, 754, 1,151, 1,632 | 221, 95, 791, 355 | Mostly `overloaded`, after half a round |

The `no_quorum` rows had exactly a quorum of correct validators in that round. One that is silent for about 3 s counts as failed, and each had well under a seventh of a core.
The cause was a [priority inversion](#priority-inversion). The history checker reported the 417, and some of the last row.

On eight cores of that busy machine, `last-seconds` still lost 1,256: the load generator started its requests up to 2.9 s late, mostly after the deadline.

## Priority inversion

We ran only the Byzantine round of `backlog`, with a length of 120 s so that the half-round limit plays no part. All seven validators and two busy loops shared
one core, on a machine with a load average of 70 to 110. The generator lagged by at most 0.11 s. Every 50 ms we read each thread's state and CPU time
from `/proc`, and the stack of a blocked consensus or network thread.

Consensus threads slept for up to 5.4 s on the mutex of the workers' queue, and sent no heartbeat. In one such wait, a verifier of that process was runnable
throughout and got no CPU time: at nice 15, as on a devnet, it has a thirtieth of a normal thread's weight. Now only workers lock the queue. Other threads send
their edits through a channel and unpark an idle worker.

| Seeds 1 to 4, side by side on alternating cores | Before (`1733c04`) | After |
| --- | --- | --- |
| `no_quorum`, of 970 on time | 184, 0, 0, 359 | 0, 0, 0, 0 |
| Checker violations | 127, 0, 0, 210 | 0, 0, 0, 0 |
| Times that a validator lost its quorum | 7, 2, 1, 12 | 0, 0, 0, 0 |
| A consensus thread's longest wait for a lock, s | 5.2, 4.4, 0.6, 5.4 | 0.1, 0.2, 0.1, 0.1 |
| Receipt p99, s | 27, 27, 34, 31 | 37, 29, 42, 34 |

The p99 is the verifiers' backlog on a core whose other load we did not control. It is higher in all four pairs, two of which had fewer receipts before.
With arrivals over 8 s on two cores and no busy loop, alternate runs gave a p99 of 0.9, 0.5 and 0.9 s before, and 1.5, 1.1 and 0.6 s after. Three more runs of the old
build took 1.0 to 1.9 s, so the machine's noise exceeds the difference. Not waking a worker for a deferred proof gave 0.9 to 1.4 s and as many context
switches, and was dropped. The cost on separate machines is unmeasured.

| Option | Result |
| --- | --- |
| Workers at normal priority | Not tried. It ends every inversion with them, but [the burst was tuned](worker-pool.md) with the low priority. |
| A mutex with priority inheritance | Rejected by reasoning. Linux passes on real-time priorities, not nice values. |
| A thread that applies the edits | Rejected by reasoning: one more wake-up before each proof. |
| **A channel that the workers drain** | Kept. A worker now also wakes for an edit that yields no batch, and a record's rewards wait for the end of one batch. |

**Wrong guesses:**

- Heartbeats queue behind bulk work. After the change, consensus threads were still runnable for up to 3.2 s on end, and no validator lost its quorum.
- parking_lot hands a contended mutex to a sleeping waiter. We had begun to replace the checker's mutexes when we found that version 0.13 no longer does.
- The scrub or the background handshakes. The long waits were all in `perform_effects`, and ended with this change to the workers' queue.

**Open:** threads of low priority still share shorter critical sections with the consensus and network threads: the checker's admitted ids and signature cache,
the ledger view, and standard error. The longest such waits were 0.6 s for the admitted ids and about 0.7 s for standard error. Nothing bounds them. A peer is
suspected after 0.75 s, and a refusal takes 2 s more.

One `no_quorum` past the half-round limit had another cause. A correct validator had answered `late`, and a liar `unknown_bank`, which the client took for
disagreement. At most f such refusals now leave the result `overloaded`. If no validator refuses at all and the record lacks the transaction, it is still `no_quorum`.

## Clocks

f Byzantine validators and f + 1 clocks that were 1 s ahead formed a `Closed` certificate, and the validators with the right time followed it.

| Option | Result |
| --- | --- |
| Wait `max_clock_skew` before sealing | Rejected. It adds 2 s to every round. |
| Never follow a certificate | Rejected by reasoning. One clock that is an hour behind would add `seal_delay` to every round. |
| **Follow it only from more than the skew away** | Kept. The fast validators already wait `seal_delay` for every `Closed`, so one punctual validator has time to forward its standbys. A clock that is slightly behind now delays the round by its error. |
| Ignore a `Closed` that arrives too early | Rejected by reasoning. A clock that stays ahead would then delay every round. |
| **Withdraw it with `Reopened`** | Kept. Correct peers drop the signature and wait again. A Byzantine one can keep it. |

Nothing can help if all correct clocks are ahead. `clocks` lost 47 and 49 of 336 before, and 0 and 0 now, with seeds 52004 and 53004.

## Other weaknesses

| Weakness | Change |
| --- | --- |
| One Byzantine validator forced the drain timeout, 60 s in a 10-minute round | Now 10 s without progress. It cannot be zero: a correct gateway with a slow verifier looks the same. A penalty across rounds would cost such a gateway's banks their submissions. |
| A bank that released one withheld certificate per 200 ms limited standbys to 16 a second | Only 16 certificates per 200 ms now do. |
| f liars and a lagging validator proved a false `unknown_bank` | A validator that lacks the open round's configuration answers `recovering`. |
| A false signature counted as participation | It no longer does, so a reset connection is retried. |
| Fetched records were checked on the consensus thread | Their signatures are now checked on the link's. Recovery answers are not: they matter only while the validator serves nobody. |
| A catch-up of 14 s after a pause of 12 s | Not reproduced, and not changed: ten such pauses of 3 to 10 validators, among them those of `lost-signers` and `mixed-faults`, gave at most 4.0 s. |

## Tuning values

Of the 13 that [the review](admission-review.md#tuning-values) listed, ten are gone, and two are now multiples of others: a test needs a connection to outlast a
slow name look-up, and retries must fit the last 0.4 s. `MAX_OVERDRAFT` stays, because with the shared balance a flood would spend eight times as much, and
new banks' first credits. Three more are gone, and the scan adds one. That leaves about 49; the aim of 20 is missed. The rest bound distinct
resources, and merging them would only hide them.
