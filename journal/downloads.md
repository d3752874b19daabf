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

## Results

The first guess was that an inclusion proof in place of the record would suffice. Counting showed otherwise: a wait polled 11 validators, asked all 31 for their
status every 5 s, and then read the latest header from all 31. That is about 100 KB, plus 35 KB for each 5 s of waiting, and a refused bank still read the whole record.

- A wait now polls one validator at a time, for 1 s each. That is the price: each validator in a row that hides the result delays it by a second.
- The quorum's latest header protects against retired keys. A round of the last two has none, so one certificate suffices if a quorum has lately confirmed the configuration.
  The header must still link to the records that the client verified before.
- Entries are sorted by id, so the two adjacent ones prove an absence.

## Receipts beside downloads

Hundreds of TCP streams keep a link's queue full, and votes wait in it. A validator therefore sends downloads at no more than 80% of `uplink_mbit_s`, in turns of 16 KiB, with
one turn per member. A limit on concurrent downloads would not bound the queue, and a slow bank would hold its slot.

A controller that follows the sockets' round-trip times, as LEDBAT does, would need no setting. It was not built: behind a TCP proxy it has no signal, and with
hundreds of slow streams each smoothed time lags by seconds. So an operator whose link is slower than the default of 1 Gbit/s has to say so.
