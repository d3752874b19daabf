# The second verification must not block receipts

## Problem

Rewarded proofs are verified again on curve25519-dalek before their round is reported. That backend recomputed every input of every row for each proof, which
takes about a second with 512 columns. A batch cannot be interrupted, so 60 tied models occupied every verifier for half a minute. A later final round then discarded
the remaining checks without a trace, and a bank that kept improving its score caused eight of them.

## Options

| Option | Result |
| --- | --- |
| Smaller batches | Rejected by reasoning. One proof still holds a worker for a second. |
| **Freivalds' check on dalek too, with its own secret** | Kept. A prototype took 15 ms instead of 1,140. The tables cost 32 bytes a row for each group of inputs. |
| **A second pool of threads, at a lower priority** | Kept. The kernel preempts a job however long it is, which also covers forests and future models. |
| **One early check per bank, and two more rounds to finish** | Kept. A report that precedes its check is logged, counted and alerted. [The limit per bank was later removed](verification-batches.md#ties). |

## Results

One validator on two cores, 50,000 rows of 512 columns, and 61 tied networks; one run each. Only all three changes together were measured this way.

| | 0.2 | Now |
| --- | --- | --- |
| Deadline to report, with arrivals over 30 s and over 3 s | 30.6 s, 40.8 s | 0.02 s, 0.01 s |
| A receipt 0.3 s into the next round | `unknown` after 11 s, twice | 0.03 s, twice |
| Deadline to report of one proof, 15 s after the validator's start | 1.9 s | 9.2 s |

The last row is the price: a report waits for the new tables, which one background thread builds after a benchmark is loaded. Receipts do not wait for them.

## A rewarded proof that is damaged on disk

A job that could not read its proof or benchmark ran again only after the next record. The repair took a second, but the report waited a whole round, and then skipped rule P4.
`tests/promises/workloads/repair.toml` showed that three times in one run. Now each repair, and each benchmark that arrives, queues the failed jobs again. A job that is running at that moment
is repeated once if it fails, because it may have read too early. That workload then passed twice. `reports_a_round_as_soon_as_its_rewarded_proof_is_repaired` fails without the retry.

## A late report on an overloaded machine

In two of three runs of `rejoin`, with 31 validators on 32 heavily oversubscribed cores, one or two restarted validators reported round 3 only with round 4, after 40 s.
We suspected a lost job, and found none by reading. In a fourth run, at a load average of 130 to 170, the ten restarted validators' background verifiers ran for 1.7 to 2.6 s each, and waited for a core
for 38 to 86 s, summed over their threads. The one that waited longest reported last, after 26 s. So the likely cause is their low priority. The failed runs have no such statistics.
