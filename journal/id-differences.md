# Sending differences of id sets

## Problem

Validators named id sets by hash, but always transferred them whole, at 32 bytes an id.

| Where | Cost in release 0.4.2 |
| --- | --- |
| The inventory, to one peer each second | 380 MB from each of four validators, in a round of 240,000 registrations whose ids have 7.7 MB |
| A validator's return | By calculation, an answer and an inventory from each of 99 peers: 152 MB with 24,000 ids |
| Announcements and manifests that differ by one late bank | By calculation, up to 99 sets of 768 KB for each validator, on the path to finality |

## Options

| Option | Bytes for 24,000 ids that differ in 10 | Why not, or why |
| --- | --- | --- |
| Send each peer the ids since its last inventory | each id once per peer | With 100 validators a peer's turn comes every 99 s, so it gets nearly the whole set. It does not help manifests, or a peer that has restarted. |
| An invertible Bloom table, or Minisketch | about 1 KB | The size of the difference must be guessed, or found in further round trips. Decoding can be made to fail or to take quadratic time by whoever chooses the ids. Minisketch is C++. |
| Range-based reconciliation, such as Negentropy | a few KB | It takes about three round trips, which is 0.75 s on the path to finality. |
| **One level of bucket fingerprints** | 11 KB | One round trip, no estimate, and at worst 2% more than the whole set. It takes about 100 lines. |

Only the last figure is measured, by the tests in `id_set/difference.rs`; the others follow from the schemes' designs.

## Design

The requester sends 4 bytes for each 16 ids of a set that it has, and gets the ids of the buckets that differ. It checks the result against the hash that it asked for, so the fingerprints need not resist collisions:
a collision, or a lie, costs one request for the whole set. They are keyed by the set's hash all the same, so that no bank can make every request fail.

- **An inventory is a hash and a count.** A validator's admissions only grow, so the count names a prefix of their log. The sender keeps nothing for each peer, and still serves an answer's ids after a restart.
- **The reply is in the order of admission.** Sorted ids scatter a batch's 64 members over 64 requests, each of which carries the batch's certificate of 4.5 KB. In the order of admission they are adjacent.
- **A peer's set can be the base.** Buckets help only while under a few percent of the ids differ, and a returning validator lacks far more. So it requests two sets at first, and the others as differences from those.
  They wait for at most one `retry_interval`, so a faulty peer can only restore the old cost.
- **Four ids or fewer are sent whole**, because the hash and the request would be as long.

Relayed answers stay whole, since the relay must fetch their admissions, and so do the own manifest and the candidate in an answer. A link of wire version 5 carries whole sets.

## Measurements

Three of four validators ran on four shared cores, and admitted 171,000 registrations in 117 s. Each had then sent its peers **7.8 to 9.1 MB**, heartbeats included. Whole inventories would have been about 320 MB by calculation.
The fourth then joined. At the round's end, with 180,000 registrations, the three had sent 48 to 55 MB each; that includes the newcomer's admissions and transactions, which the metric does not tell from ids.
This is one run, and the cores could not generate the 240,000 registrations of the original one.
