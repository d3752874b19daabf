# Self-repair and restoration

## Problem

In 0.1, damage to an old value showed only when it was read, and the remedy for any damage to the log was to discard the data
directory: 470 GB a year to fetch and verify again for one flipped bit, and a validator that had forgotten its ballots.

## Repair

| Option | Why not |
| --- | --- |
| Overwrite the damaged bytes | A frame's checksum also covers journal entries and discarded proofs, which no peer has, and a peer's finality certificate has other signers. |
| Copy everything intact into a new log | Rewrites the whole ledger for one bit. |
| Let the replica's backfill do it | It goes forward from one round and verifies every proof again. It cannot replace a record, and it would put repair into the state machine. |
| **Append a new copy, from one background thread** | Chosen. None of the others was built or measured. |

The repairer uses the peers' existing record and transaction requests, so it works beside 0.1. A certificate alone does not authenticate
an old record, because retired keys can sign one. So the expected hash comes from the validator's own later records.

Appending leaves the damaged bytes in the log, so a later rebuild of the index must get past them:

- **Finding the next frame.** Every offset is a candidate. The items' headers must fill the frame before its checksum is computed, so
  that a false length does not cost a read of gigabytes.
- **A missing record.** The ledger state cannot be recomputed across it. A repair therefore starts with a checkpoint of the state.
  Without one, the ledger ends before the gap and catch-up continues from there. The replica used to drop the journal of rounds that
  were not open at its start, which would have forgotten the manifest in that case. It now keeps it until they open.
- **The journal** cannot come from peers. The writer keeps its encoded entries, about 1 MB a round, and the checkpoint has them.
  If they are damaged while the validator is stopped, only rule R5 remains. A journal with gaps would have made the replica panic on
  a manifest without its id set.

A test found that a repair could be lost at a power loss: the watermark was never synchronized, so a start took the damage for a torn
write and truncated the log there. Repairs now synchronize it. If the watermark is lost as well, damage after the index's snapshot still
truncates the log, and the validator recovers like one with an old disk.

The first test of a kept manifest waited forever, for a wrong reason: the validator was the round's proposer, and its proposal carried
the manifest that the test withheld, so the round became final.

**Campaign.** Six runs of 150 s with four validator processes, three agents and 2 s rounds, on a loaded machine. One validator's log, index
and watermark got 1 to 40 flipped bits, a truncation or a deletion, one or two at a time: while it ran, or before or after a kill.
After 285 such cases it had never exited by itself and no agent had missed a round. Two complete scrubs and readiness took a median of
2.5 to 3.0 s, and at most 8.2 s, on these ledgers of under 80 rounds. Each run ended with two empty validators catching up from only the
damaged one, and an audit that passed. Neither the repair of a large ledger nor the scrub's effect on receipts was measured. The scrub's 8 MiB/s
read a year of 600 banks in 16 hours.

## Restoration

Continuing the old round numbers would need a chain whose first round is not 1, in every component. A new chain starts at 1, and its
genesis names the predecessor's last record and balances. The field uses the existing extension marker, so no other configuration's hash changes.

- The chain id is a hash of the result, not random, so that members reproduce the genesis instead of trusting its author.
- Holdouts are dropped: a lost round may have released their rows. The public benchmark that rolling holdouts had replaced must not return either.
- Payouts leave out the opening balances, or the months that were already paid would be paid again.
- Reading the clients' state showed three traps. Receipts and registrations are stored by round, the record hashes of the old chain
  would be overwritten although they are evidence, and a curator would wait for the old round of an announcement.
- A new chain id does not stop the old chain from starting again. systemd restarts validators whose directories were deleted, and an
  empty quorum would finalize every round once more. A validator cannot tell that from a late launch, so after a day it stops, and a late
  launch needs a setting.

## Monitoring

promtool passes for a rule whose metric does not exist, so the live check also compares each rule's names with the scraped ones.
Neither Debian 12 nor conda-forge had Grafana, and there was no container engine.

## Short pages after damage

A model-run test saw two different pages of one round's transactions right after damage to a log. A page ends before the first transaction that its validator cannot read, as the API documents.
`a_page_ends_before_a_damaged_transaction` shows that the shorter page is a prefix of the longer one.
