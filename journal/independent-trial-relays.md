# An independent trial of relayed proofs

This is a model's review, not an outside audit. It wrote none of the code for relays. It ran commit 13d1189b with real processes on two cores of a machine that compilers kept saturated, so it reports no latency.
Each row is one run, and the runs are small.

It found no lost receipt, no invalid or late entry and no fork. It found one fault: a bank on a very slow uplink never chose to relay.

## Runs

The fault runs had 10 validators and a round trip of 250 ms. Their proofs of 12 to 17 KB were meant to make relaying worthwhile.

| Run | Links | Faults | Relayed submissions | On-time submissions without a receipt | Violations |
| --- | --- | --- | --- | --- | --- |
| 1 | Simulated, 12 banks at 2 Mbit/s | A pause, a kill, corrupted and withheld pieces, a wiped disk, a partition of three, a replaced validator, crashed banks, corrupt proofs | 0 | 0 of 48 | 0 |
| 2 | Simulated, 0.5 Mbit/s | As in run 1 | 0 | **18 of 48** | **3** |
| 3 | Simulated, 8 banks | As in run 1 | 0 | not noted | 0 |
| 4 | TCP, 8 banks | As in run 3 | 11 of 46 | 0 of 34 | 0 |
| 5 | TCP | One bank resubmits beyond its quota of relays; three validators corrupt pieces while two are paused; all ten are killed 1.8 s before the deadline; three cannot send; five are slowed by 1.5 s | 19 of 26 | **4 of 28** | 0 |

Runs 1 to 3 relayed nothing, so they say nothing about the validators' side of a relay.

**Run 2.** The client discarded every measurement of its uplink below 20 Mbit/s, and sent each validator the whole proof. The three violations are of `delivered_is_recorded`, which a sender with a starved uplink is known to trigger.
Commit 1a1a04bf changes the client's estimate. This trial did not repeat the run with it.

**Run 5.** Two relayed submissions needed a repair, with 14 uploads of the whole proof. The four submissions without a receipt were all in the round in which every validator was killed, which is beyond the faults that the network tolerates.
Their answer was `recovering`, not a refusal.

The second history checker ran 7 validators with one faulty peer for 80 s. It found no violation in 19,844 cases, and detected all 60 planted errors. Only 17 of its submissions were relayed.
Nine of those had inconsistent pieces, which led to `missing_proof` and then to uploads.

## Not checked

- More than 10 validators, or more than 12 banks.
- That the validators refused the bank beyond its quota. Run 5 did not read the metric, and shows only that the other banks lost nothing to it.
- Validators of release 0.4.2. Relays need rules version 4, which that release cannot run.
