# Following edits of the members

## Problem

With registrars, the members can change in every round. Each change was a whole configuration, so each cost work in proportion to all banks, and a new client
replayed them all. These are the places that did, with the figures of operators' changes of one bank each.

| Where | For each configuration | 12,000 banks | 65,000 banks |
| --- | --- | --- | --- |
| The ledger | a copy, a hash and a validation | 8.9 ms | 54 ms |
| A validator's log | a whole copy, and later a file in `packs/` | 770 KB | 4.1 MB |
| A new client | the approvals, and the same copy, hash and validation | 10 ms and 5 KB | 61 ms and 5 KB |
| A client's state directory | three whole configurations, written under a lock | 2.2 MB | 12.3 MB |
| Every vote and receipt | the configuration's hash, so a sender first had to fetch the change | | |
| The index, inventories, peers and former members | a list of all activation rounds, or a comparison of the hash | | |
| The explorer | all names again | | |

`ledger show` by a new client took 0.30 s after 10 changes and 2.25 s after 200, which extrapolates to 100 s after 10,000. The log would have had 7.7 GB.

## The members are not part of the configuration's hash

| Option | Why not, or why |
| --- | --- |
| A configuration for each record, stored and sent as a difference | The first design. It fixes the bytes, but each vote names a hash that a bank learns only from the record before last. An old receipt needs its round's configuration, and pruning waits for inventories that name one hash. Not built. |
| The members as a second type in the state | The compiler would have found every use of stale banks. It would also have changed every reader of `banks`. Not built. |
| **The same type, with two hashes** | Chosen. An edit changes only the members' hash, which each header states. Receipts, transitions, inventories and peers do not see it. |

The price of the last one is that `get_configuration(round)` has the right rules, but the known members nearest to that round. `fetch_configuration(round)` has exactly the round's.
Four callers were wrong at first. A statement took the genesis for a round whose changes the client had not read yet. An agent would have counted the rounds before its bank
joined as missed. A removed bank's agent asked for an entry that it may not read. And a replaced key lost its bank's directory, which now identifies it.

A header contains the proposal that makes a configuration, with its approvals. The alternative was a new stored value, which repair, history pages, snapshots and exports would
each have had to carry, and which no record could have restored.

## A client reads a difference

| Option | Why not, or why |
| --- | --- |
| Replay the edits | It takes the records, and the time grows with their number. |
| A Merkle path for the own bank only | The least bytes for `submit`, but reports need all names, and the check of a record all keys. Not built. |
| Compare the hashes of subtrees | It needs no history, but 6 KB of hashes or several round trips for one edit. Not built. |
| **Name the known members, and get the banks that differ** | One request to one validator. The header's hash checks the result. |

A validator has the last 64 versions in memory. Older ones come from the period's state file, to which the thread that replays every record anyway adds the differences.
That needs no new value in the log, and a lost file is derived again. Without the client's version, the answer lists every bank.

A lying validator could answer with an old header. So the answer must reach the round that f + 1 validators report, or that the client knows to be final.

Retired keys were the harder case. The first version accepted any header that verified under the known configurations. But the successor of the first edit needs no approvals, so retired keys
can show one in a distant round to a new client, and certify any members under it. The client did not store that configuration, but it stored the members, and their round made them the newest for ever.
Now a header counts by its certificate alone only if f + 1 validators have lately announced the client's configuration, and otherwise it must link to the latest record. The file names its configuration too.

What a client checks has changed in one respect. It verified the operators' approval of every bank, and now takes the members on a quorum's certificate, like the balances. An audit checks each edit.

The state directory has two files: the difference from the genesis, and the difference from that, up to 256 banks. An append-only log would be smaller, but needs a lock, for which agents had queued until they missed their round.
Both files name their base by its hash, so concurrent writers can at worst cause a download.

Most of a command's start was the check that each key is a curve point. A genesis that the client trusts, and members or a state with a certified hash, now skip it.
The first version skipped it in every decoding, which a test of the encoding rightly refused.

## Measurements

Four validator processes with TLS, on three cores of a machine with a load average of about 115 on 32 cores. Each ledger has 10,000 rounds, of which the last 10 or all have an edit: half add a bank, and half replace a key.
A time is the fastest of three runs of the command. `crates/zkpot/tests/aged_membership` has the method, and `.ci/checks/aged-ledger.sh` runs it with 12,000 banks.

| 12,000 banks | Before, 10 changes | Before, 200 | 10 edits | 10,000 edits |
| --- | --- | --- | --- | --- |
| A validator's log | 12.5 MB | 160 MB | 13.9 MB | 19.2 MB |
| It restarts | 0.48 s | 0.73 s | 0.61 s | 0.71 s |
| It starts empty | 0.53 s | 0.45 s | 0.87 s | 0.62 s |
| `ledger show` by a new client | 0.30 s, 63 KB | 2.25 s, 1,023 KB | 0.08 s, 15 KB | 0.21 s, 796 KB |
| `submit` by a new client | 0.45 s | 2.40 s | 0.28 s | 0.34 s |
| `ledger show` again | 0.41 s | 0.41 s | 0.06 s | 0.17 s |
| `ledger show` of round 5,000 | | | 0.08 s | 0.21 s |
| The state directory | 2.2 MB | 2.3 MB | 2 KB | 780 KB |

The first two columns are from 500 rounds with operators' changes, on the same cores and at a similar load.

So an edit costs a validator 534 bytes and about 0.1 ms. An empty validator starts as fast after 10,000 edits as after ten. **A new client does not quite:** it needs each bank that differs from the genesis once,
which is 78 bytes, and indexes it at each start. That is bounded by the number of banks, and not by the number of edits. Avoiding it needs the Merkle path above, and a configuration with only some banks.

With 65,536 banks, an edit costs the same 532 bytes. After 10 and 10,000 edits, a new client's `ledger show` took 0.41 and 0.44 s and received 15 and 865 KB, and its `submit` took 0.83 and 0.51 s.
The other times of that run were not kept. They were within the test's limit, which is three times the figure after ten edits, plus 0.3 s.

With three agents, 12,000 banks and rounds of 4 s, no agent missed any of 20 rounds in which `member add` added a bank. The median receipt took 4.8 ms, against 4.3 ms in 20 rounds without edits, and the slowest 30 against 19 ms.
That is one run each; a receipt's requests are the same in both. An agent received 5.6 KB in each round instead of 3.7 KB.

## Reading a large record

`ledger show` took 6 to 9 s at a round trip of 250 ms. It probed the validators twice, asked f + 1 of them for a manifest, and then read 32 chunks, at most four at a time and one request after another.
An older record came over one connection, whose slow start needs eight round trips for 3 MB.

The client has just opened a connection to every validator. So it now asks each for one page of entries, which a few Merkle nodes tie to the header. That needs no manifest, and works for every round.
An answer names the validator's newest configuration, so a read of the latest header no longer repeats the probe.

| A new client, 12,000 submissions, 31 validators, five runs | Before | After |
| --- | --- | --- |
| `ledger show` | 7.2 to 8.0 s | 2.3 to 2.5 s |
| `ledger show --round 1` | 4.1 to 4.3 s | 2.6 to 4.1 s, median 3.2 |
| `receipt explain` | 4.1 to 4.2 s | 2.5 to 3.0 s |

The limit is seven round trips, or 1.75 s: two for the handshakes, one each for the probe and the header, and three for a page of 100 KB. An older round needs one more for its header. The two series ran one after the other,
with the kernel's TCP behind `scripts/delay_clients.py`, and all 31 validators on the client's three cores. The explorer and Python read a leaderboard with the same function, and were not timed.

The first scheduler requested every missing page again at one time, also those that it had just moved to another source. Each page now has its own time. Beside a validator that trickles, twelve
concurrent readers receive 1.14 times the record, against 1.06 with chunks, because every reader now meets that validator.
