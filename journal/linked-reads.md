# Linking reads to the newest record

## Problem

Release 0.1 accepted any record with a valid certificate. One faulty validator that held a quorum of retired keys signed 99 old
rounds again, and `ledger payouts` paid 12,500,000 for submissions without proofs, after a clean audit (A1). Clients also adopted a
configuration on the validators' signatures alone, and a range audit skipped earlier approvals and registrations (A3).

The kind of fault is "a certificate is treated as timeless". So the fix is in the client's read functions, not in the two commands
where it was found: no public read returns a record that is not an ancestor of the latest one.

## Options for the link

Only the chosen option was built. The other figures are computed for a year of 52,560 rounds and 31 validators, where a header with
its certificate has about 1.8 KB.

| Option | First read of round 1 | Later reads | State | Why not |
| --- | --- | --- | --- | --- |
| Check `previous_hash` only within a report's range | nothing | nothing | none | A range that ends before the rotation can be forged whole. |
| Walk from the latest header in every process | 95 MB | 95 MB | none | The cost grows for ever. |
| A history commitment in the header | one path | one path | none | It needs new rules, so version 1 rounds need the walk anyway. |
| Ask f + 1 current validators for the old hash | 11 requests | 11 requests | none | Unsigned, and blind to a rewrite by the current keys. |
| Walk once, store every hash | 95 MB | nothing | 2 MB | The state grows with the rounds. |
| **Walk once, store every 256th hash and the last 256** | 95 MB, 8 pages at a time | at most one page | 18 KB | |

A test counts the headers on 1,000 rounds: 0 for the latest round, 999 for the first read of round 1, 255 for the same read in a
later process. The stored hashes also give a property that was not asked for: a client notices when the *current* keys rewrite
history, and every audit uses them as trusted records (A5).

## The latest record needs evidence too

The first plan took the highest certified round as the anchor. Going through the commands showed ways around it.

- A change does not name its round. With retired keys, a validator can show a new client the *approved* rotation at a much later
  round, so the old keys stay valid for that client. All correct validators then give answers that it rejects. Hence: if at most f
  validators answer validly and at least as many contradict (an invalid answer, or another TLS key), the read fails.
- If the others are merely silent, a partition and that attack look the same. Refusing would end reads on the minority side, which
  the promises allow to be stale. So such a record is provisional: it is never stored, and nothing that moves money or releases rows
  accepts it.
- Two holes were left in the first version, and found by going through the commands again. Stale correct validators made a read count
  as confirmed while a faulty one supplied a later round by retired keys; such a record now needs f + 1 identical answers. And an
  export ends where it likes, so an auditor who knows that its keys are retired now needs a trusted hash.

Switching to the branch that more validators confirm would repair a misled client by itself. It was rejected: a network attacker
with retired keys could then move an up-to-date client back. An independent review then showed that
the postponed change was stored, so the client stayed misled after the faulty validator had gone. A change is now stored only once
f + 1 validators announce it, or its own validators have signed a receipt. The review also found that `not_final` from one validator
confirmed a receipt by retired keys. One of its cases remains: a client with only the genesis accepts a receipt by retired keys if
the faulty validator answers first. Excluding that would add a quorum read to every submission; a checkpoint excludes it for free.

A resend for an old round could also be answered with a receipt by retired keys, and be reported as `saved`. It is now compared
with the linked record.

## Approvals

The approvals are in the change's entry. Fetching the whole record from each of 31 validators would cost every bank about 4 MB
per change, inside its gateway probes. `/v1/changes` serves the entry with its Merkle path, and the client derives the
configuration by applying it. Validators of 0.1 lack that route, so the record remains the fallback. Configurations that 0.1 stored
in a state directory are checked once, before the next read of the latest round.

## Former members

A statement must prove that no round was left out, which needs whole records. Serving only the bank's own entries cannot, and the
balances hash covers all banks. So a removed bank's last key reads the records that it could read while it was a member, plus the
headers and changes that link them. A rotated key gets nothing, because it may have been stolen.

## Benchmark uploads

Uploads shared 64 MiB of memory with eviction, so a repeated 1 MB upload evicted a 269 MB release, and four equal releases evicted
each other (A12). A queue instead of eviction lets one slow upload hold the slot for 70 minutes at the minimum rate. Uploads now go
to unnamed files and are charged for the bytes that have arrived; the curator and each operator have a budget of their own; and all
uploads of a digest succeed as soon as any source has supplied it.

A benchmark with another schema (A2) counts as not stored while it is scheduled. That one rule covers uploads, peers, the
configuration file and files that 0.1 stored, and so admission as well.
