# A full budget evicted the newcomer

**Found by** a run with 14,503 banks on validators with too few descriptors, which lost 714 on-time submissions, and then by an independent, model-run test of connections.

## How it showed

| Trigger | Effect |
| --- | --- |
| More connected banks than descriptors | The banks with the largest keys lost every round beside idle connections. One of them held the record for 60 s. |
| 1,024 silent connections from lower addresses at the peer port | No peer could complete a handshake, so the ledger stopped at the next reset of its links. |
| One bank with 800 idle streams and 256 silent handshakes | No other bank could connect. |
| A pause, with the documented descriptors | Only 3/8 of the banks could await a handshake: 298 to 358 of 600 lost the round. |
| A stranger's silent connections, or a bank that had its own streams evicted | The validator was *behind* for good. It postponed every spare, and the record took 60 s. |

## Cause

- The budget ranked owners by `(cost, key)`, so the key or address broke every tie, and the new reservation took part. `FairQueue` did the same.
- It did not know whether a connection was idle, or held an on-time request.
- The descriptors were divided in advance. The queue got 1/8 of them, while the rest was free.
- Every eviction counted as the validator's backlog, whoever had caused it.

## Fix

- One order for all budgets (`budget::Policy`): an owner beyond its share, then the longest idle, then the heaviest or oldest. Sequence numbers break ties.
- Open connections, handshakes and waiting connections share one count of descriptors (`http/connection_slots.rs`). When it is exhausted and nothing is idle,
  the acceptor stops, because the listen queue keeps a notice's arrival time without a descriptor. It does not stop during a flood, which would then fill that queue.
- Only the eviction of an active holder within its share makes the validator behind. A flood postpones no spare.
- The peer port has a separate budget for the addresses at which peers have proved their keys, in either direction.
- Among equal downloads and responses the newest yields for 30 s. With the oldest, a steady excess of retries would let none complete. That is by reasoning, not measured.

## Attempts that failed

The workload had 493 connected banks, 448 slots for open connections, a round trip of 250 ms, a settlement interval of 7.5 s, and two of four validators paused from T − 7 s to T + 3 s.

| Design | Result | Why |
| --- | --- | --- |
| A member waits after its handshake until an open connection is idle | Five of six runs lost 2 to 17 of 986 submissions. | It waited for 2.6 s, although it already had a descriptor. And a handshake counted as idle after the pause, because all its unread bytes had the arrival time of the last one. |
| It is served at once, but evicts an idle connection beyond 7/8 of the descriptors | Three of four runs lost 1 or 2. | A stream was evicted between two retries, while descriptors were free. The client's backoff then outlasted the interval. |
| Evict only when all descriptors are in use | None of four runs lost any. | Chosen. |

## Tests

`zkpot-transport`: `budget::tests` (with two property tests), `handshake_slots::tests`. `zkpot-node`: `tests::evictions`, `http::connection_slots::tests`, `fair_queue::tests`.
`zkpot-bench/tests/descriptors.rs` runs real processes with a tenth more connected banks than slots.

One run each, with four validators that have 2,048 descriptors, of which 768 are for clients, and 845 connected banks at 250 ms. Each bank also keeps a connection for its reads.

| Case | Cores for everything | Lost | Record after T |
| --- | --- | --- | --- |
| 80% submit within 1.8 s, three rounds | 5 | 0 of 2,535 | 1.7 s |
| The same | 1 | 885 | 25 s |
| That pause, two rounds of 30 s | 1 | 0 of 1,690 | 15 and 18 s |

On one core, 1,300 handshakes were evicted as idle. The load generator shared that core, and probably delayed them by over 2 s. No control ran there with enough descriptors.

## Cost

No format or protocol changes. Each accepted connection costs one more `poll`, and each frame a few more tree operations under the budget's lock. Neither was measured separately.
With too few descriptors, faulty members that keep all slots active delay new connections by 10 s, and a flood by up to 2 s before it is recognized.
