# Rows in and results out, for 12,000 banks

## The problem

Every bank reads a holdout and its result in each round, at about the same time. On links scaled to 1 Gbit/s per validator, release 0.2 took a slow body for
silence, and asked more validators for the same bytes. Records cost 15.5 times their payload, and 61% of the reads failed. After 600 s, 55% of the banks still
lacked a holdout of 500,000 rows, which one plain request each delivers in 98 s.

## Checking a part of a file

The ledger commits to one SHA-256 digest of a whole benchmark. These options were computed, and only the last was built.

| Option | Verdict |
| --- | --- |
| Resume with `Range`, and check the digest at the end | A bank meets 10/22 faulty validators before a correct one. If they send wrong bytes, the traffic is 1.45 times the payload. |
| A Merkle root as the digest | It changes every benchmark's identity, and the proofs' statement. |
| SHA-256 midstates, from the last chunk backwards | The digest covers fields and not the file, and it needs a nonstandard use of the hash. |
| Chunk hashes on which f + 1 validators agree | Chosen. It costs 11 answers of 1 KB, and no format changes. The digest is still checked at the end. |

Without f + 1 equal manifests, as with validators of release 0.2 or a single survivor, the client reads the whole file as before.

The newest record takes the same path once it has 1,000 entries. Older ones do not: they are not in memory, so each range would read the whole record again, and nobody
reads them in a burst.

## Slow validators

A client cannot tell a validator that trickles from one that serves 400 other banks, so any rule that abandons a slow request wastes bytes exactly when they are
scarce. The scheduler instead asks another validator for other chunks, after a delay that grows with the number of open requests.

In virtual time, with 31 validators of which 10 are faulty, 62 clients, and links that could carry the payload in 94 s:

| Faulty validators | Traffic | Last client |
| --- | --- | --- |
| none | 1.006 | 101 s |
| stall | 1.012 | 152 s |
| trickle | 1.005 | 109 s |
| disconnect | 1.035 | 145 s |
| send wrong bytes | 1.147 | 145 s |
| send wrong bytes in the second half | 1.130 | 124 s |

The 21 correct links alone need 139 s. Validators that collude to answer just before each delay ends were not simulated. A bank that draws k of them in a row, with a
probability of about 3^-k, can be held for k times 96 s.

With real processes behind a proxy that limits the links, 12 readers, and one of four validators trickling (`bursts.rs`, one run of 0.2 and two of this design):

| | 0.2 | Now |
| --- | --- | --- |
| Traffic of a 1.1 MB benchmark | 1.53 | 1.02 |
| Traffic of a 286 KB record | 2.23 | 1.06 |
| All that an agent received in that round | 305 KB | 9 KB |
| Three lookups of an absent entry | 958 KB | 14 KB |

Both tests run in CI. A second run of them on 0.2 failed again, with 1.75 and 2.32.

## Results

The first guess was that an inclusion proof in place of the record would suffice. Counting showed otherwise: a wait polled 11 validators, asked all 31 for their
status every 5 s, and then read the latest header from all 31. That is about 100 KB, plus 35 KB for each 5 s of waiting, and a refused bank still read the whole record.

- A wait now polls one validator at a time, for 1 s each, or [longer](#why-finality-was-slow) with over 4,000 banks. That is the price: each validator in a row that hides the result delays it by one poll.
- The quorum's latest header protects against retired keys. A round of the last two has none, so one certificate suffices if a quorum has lately confirmed the configuration.
  The header must still link to the records that the client verified before.
- Entries are sorted by id, so the two adjacent ones prove an absence.

## Receipts beside downloads

Hundreds of TCP streams keep a link's queue full, and votes wait in it. A validator therefore sends downloads at no more than 80% of `uplink_mbit_s`, in turns of 16 KiB, with
one turn per member. A limit on concurrent downloads would not bound the queue, and a slow bank would hold its slot.

A controller that follows the sockets' round-trip times, as LEDBAT does, would need no setting. It was not built: behind a TCP proxy it has no signal, and with
hundreds of slow streams each smoothed time lags by seconds. So an operator whose link is slower than the default of 1 Gbit/s has to say so.

## On separate machines

### The first attempt

At 12,000 banks the receipt p99 was 2,932 ms (0.2: 44,813), no read failed, and a bank received 85 KB besides its rows. But the traffic was 1.5 times the payload, or 2.3 with
faulty validators, and rounds were reported up to 57 s late, with violations. The raw data of those runs is lost, and we did not record the machines' load. We then scaled the links to
100 Mbit/s, because the test network's tunnel costs a quarter of a core to a whole one at that rate, and about 0.3 ms on each side for a small exchange.
The slow finality recurred and is explained below. That traffic did not recur on separate machines, so its cause is not established.

### All later runs

[Performance](performance-0.3.md#a-banks-whole-round) has the machines. Their limit of 20,000 file descriptors allows 13,916 connections, where the manual asks for 52,096 descriptors.
Build A has changes 1 to 3 below, and build B all five. Both also logged two lines for each download, and restarted the timer of change 2 at each answer.
No on-time submission was missing in any run.

| Workload, faulty | Build | Traffic | Last rows, s | Receipt p99 by round, ms | Deadline to final by round, s | Last result, s | KB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12,000 downloads, ten | A | 1.06 | -6.5 | 221, 217, 209, **294**, 283 | 4.2, 5.0, 17.1, 4.5, 4.8 | 11.4 | 84 |
| | 0.2 | 1.33 | 165 missing | 209, 255, 457, 367, **16,185** | 4.3, 13.4, 3.4, 7.3, 2.0 | not read | |
| 600 downloads, ten | A | 1.02 | -2.0 | 234, 238, 526, **667**, 692 | 0.4 to 0.7 | 3.9 | 74 |
| | 0.2 | 1.30 | 13.3 | 250, 314, 462, 399, **6,989** | 0.6 to 1.5 | 12.0 | 797 |
| 600 downloads, none | A | 1.01 | -7.4 | 240, 280, 522, **563**, 565 | 0.4 | 0.6 | 69 |
| | 0.2 | 1.15 | 9.5 | 318, 311, 263, 233, **4,773** | 0.7 to 0.9 | 7.7 | 448 |
| 12,000 results, ten | A | | | 5,890 | 12.4 | 10.8 | 63 |
| 12,000 downloads, none | B | 1.03 | -12.9 | 259, 263, 299, **518**, 282 | 4.1, 0.5, 0.5, 0.4, 0.5 | 4.2 | 68 |
| 12,000 results, ten | B | | | 405 | 16.0 | 17.6 | 60 |
| | 0.2 | | | 463 | 77.1 | 9,099 missing | 42,108 |
| 600 downloads, ten | B | 1.02 | -1.6 | 249, 229, 236, **413**, 251 | 0.4 to 0.5 | 2.8 | 70 |

The rows are in the order of the runs, and the round of the downloads is bold. To save machine time, each download run of 0.2 started just over one round after ours, on the same machines. That was a mistake:

- With 600 banks, 0.2's reads of whole records hit our rounds 3 to 5, each 7 s after the opening. In the run with faulty validators, every receipt over 450 ms was in those two seconds.
  The last run repeats it alone. The run without faults was not repeated.
- With 12,000 banks, 0.2's downloads began during our final reads, and the checker reported four `recovery` violations: a sampled proof was not served within 30 s.
  Those machines then offered up to 300 Mbit/s to their links. Each of the four validators logged over 40 TCP keepalive timeouts in 31 s, and no error. Build B's runs overlapped with no other burst, and had no violation.

The only other violations were five of `timely_finality`, in 0.2's run of 12,000 results. Three generator machines lost up to 63% of their time to other guests. The p99 of 5,890 is one of them:
the banks of the other seven had 215 to 387 ms.

### Why finality was slow

Two causes multiplied each other.

- A validator verifies each rewarded proof again before it reports the round, at the lowest priority. It starts early only with the leaders that should stay rewarded once *every member* has
  submitted. With 600 of 12,000 members that was 60 proofs, although 1,200 positions are rewarded. The others took about 3 s after the deadline.
- Meanwhile each waiting bank asked another validator every second, on a new connection that it kept open. That is 387 handshakes a second at each validator, and after 5 s more connections
  than these machines allow. In the one round that all 12,000 banks waited for, the median machine was 96% to 100% busy for 12 s, mostly before the links filled. The slowest validator took 17 s instead of 5.

### Changes

| Change | Effect by itself |
| --- | --- |
| 1. A download closes the connections of its manifests | With change 2, on one machine: the peak beyond the streams fell from 3,200 connections to 1,250 |
| 2. After a second, an agreement asks two validators for each missing answer, instead of all | In virtual time, at most 22 requests on average instead of 31 beside ten silent validators. Restarting its timer at each answer was dropped, because liars could add 10 s. |
| 3. The fastest idle source is asked first, and sets the delay of a duplicate | One bank of 500 had its rows 12 s after the others' p99. By the code, a trickled chunk could postpone the duplicate of a stalled one by 20 s. A test now covers that. |
| 4. Leaders are chosen by the last record's participation | 4.1 s in round 1, which has no last record, and 0.4 to 0.5 s in the others of the same run |
| 5. A poll lasts at least 0.25 ms for each bank, and its connection closes after `not_final` | **No gain was measured.** With 12,000 results the median validator reported after 5.4 s instead of 5.0, and the last result took 17.6 s instead of 10.8. |

We kept change 5, because it bounds the handshakes at a third of the rate that saturated the machines, however long a round is delayed. Its price is 7 s of a ten-minute round for the unluckiest bank.

### Rooflines

| Figure | Limit |
| --- | --- |
| 12,000 banks had their rows 47 s after the earlier deadline | 12 GB over 31 links at 80% of 100 Mbit/s take 39 s, and the banks start within 3 s. |
| The last result took 4.2 s without faults | The first polls are spread over 3 s, and round 1 was final after 4.1 s. |
| It took 17.6 s beside faulty validators | About one bank in 12,000 draws five of the six silent validators in a row: 15 s, after up to 3 s. |
| 12,000 submissions were final after 16 s, against a target of 3 s | 214 submissions a second cost 5.4 ms each, or 1.2 of the 2 vCPUs. With the tunnel the median machine was 91% busy all round, so we attribute the delay to proofs that were left to verify. The fastest validators reported after 0.7 s. Not repeated on four cores. |

### On one machine

[This experiment](../experiments/downloads) has 13 validators, of which 4 are faulty, and 500 banks. The load average was 200 to 900 on 32 cores, so the times are noisy. A round has 100 receipts.

| Links, Mbit/s | Connections allowed | Changes | Traffic | Failed calls | Receipt p99 beside downloads, ms |
| --- | --- | --- | --- | --- | --- |
| 20 | 2,524 | none; 1 to 3; all | 1.05; 1.04; 1.04 | 0 | 650; 195; 425 |
| 20 | 580 | none; 1 and 2 | 1.05; 1.05 | 0 | 1,110; 755 |
| 12 | 2,524 | 1 to 3 | 1.06 | 0 | 254 |
| 12 | 512 | none | 1.10 | 0 | 3,221 |
| 12 | 512 | 1 to 3, twice | 1.09; 1.11 | 0 | 3,419; 453 |
| 12 | 512 | all, and streams are evicted last | 1.35 | 1,234 | 512 |

Slow links alone do not multiply the traffic. Too few descriptors do cost receipts, because a validator then evicts a bank's oldest connection, which is its stream. That may explain the first attempt's 2,932 ms.
**Wrong guess:** protecting the streams. A stream's eviction frees a slot for seconds, whereas an evicted download returns at once, so the handshakes doubled and reads failed.

A run of 31 validators and 1,000 banks at a load average of 750 gave no figures: the busiest validator got 11 CPU-seconds in three minutes. Its 269 violations were all missed time limits
(`late_is_refused`, `timely_finality`, `delivered_is_recorded` and `recovery`). No saved transaction was lost, and no records differed.
