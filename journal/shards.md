# Old proofs as shards

## Problem

Release 0.2 keeps 11.4 MB per round of 600 banks on every validator, or 3 TB after five years. Proofs and holdouts are 89% of that, and only audits read them.
The goal was a tenth of the growth, with every round auditable and no outside service. This deletes copies of confirmed data, so nothing may be deleted until
the history would survive 10 lying validators and 5 more lost disks.

A paper design existed: Reed-Solomon with f + 1 of n, a manifest per day, a stored certificate of 21 signatures on it, and separate procedures for packing, repair,
replacement and growth. The code and its parameters were kept. The protocol around them was not.

## Options

None of the rejected options below was built or measured. [Whole copies on a subset](../experiments/whole-copies) were.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What permits a deletion | A stored certificate. It says who held a shard once: after seven days, 10 of its signers may have been wiped or replaced. It also has to be fetched, repaired and renewed. | A census just before the deletion, of inventories that are signed with its nonce. The same census finds missing shards and gives the margin for `status`. |
| Who vouches for a manifest | The certificate | Nobody. The records authenticate every decoded blob, so a manifest only tells wrong pieces from right ones. One surviving validator with all data shards can therefore restore the others. |
| Packing, repair, replacement, growth | Four procedures | One: write the assigned shard if it is missing, from the own blob or from decoded shards. Delete other copies once the period is secured. |
| Channel | HTTP between validators. The node would depend on the client, and on a port that operators may firewall or proxy. | Two opaque messages on the existing authenticated links. The consensus state machine gets one event, which skips the backfill of pruned rounds. |
| `retention = "full"` | A log that is never pruned, and a second way to refill it after a wipe | The code is systematic, so such a validator is assigned the k data shards as well. No other code knows the setting. |
| Decoding | In the auditor, which adds a second trust path and leaves out older clients | In the validator, once per round |
| Unit of coding | A whole round: a 512 MB holdout gives shards of 46 MB, which fit no message | Stripes with pieces of 256 KiB. Their hashes add 0.4% to a shard. |
| Retention time | An agreed setting, with its edit and its encoding | A local one. Safety does not depend on it. |
| A changed validator count | A code that depends only on k, with validators keeping or choosing free indexes. It would save most re-encodings, but needs agreement on the indexes. | Encode again. **The price:** each addition or removal makes every validator download the history once. |

## What the rules had to include

- **Inventories name a configuration.** Take a committee that changes from A to B and back to A. One validator knows of the second change, sees that its peers hold
  their shards for A, and deletes its shard for B. The peers still follow B, and delete their shards for A. So only inventories with the asker's configuration count.
- **The job, not the ledger, sets that configuration.** Writing the model test in `zkpot-archive` showed that a validator must not act on a census of B once it has
  answered for A. The hash in the inventories now changes only at the start of a pass.
- **Retired validators stay reachable.** The consensus rule V3 drops them a few rounds after a change, because the members "hold" every round. After 7 became 2, the members
  had two of the three shards needed. The commands refuse such a change, but the ledger's rules cannot know who holds what.
- **One validator's word can skip a backfill.** With f + 1 reports as the only rule, a committee of mostly new members would wait for ever for whole proofs that nobody has.
- **A damaged shard is still served.** Otherwise one flipped bit would cost a whole period when exactly k shards are left.

## Wrong guesses

- A link to a retired validator reported `PeerConnected`, and the replica made an entry for every key in that event. `status` then listed retired validators as unreachable for ever.
- The job paced a reconstructed blob twice, as a download and then as a read from the disk, which would have halved the rate of repair.

## An attempt to lose a proof

A second model, which had written none of this code, looked for losses and wrote `tests/archive/{liars,operations}.rs`. These findings were fixed:

| Finding | Cause | Fix |
| --- | --- | --- |
| One liar occupied the job or a reader indefinitely. | It invented an encoding with one-byte stripes and answered each just before the timeout. "A wrong manifest only costs time" had no bound. | Stripes must be full. Unconfirmed encodings are a last resort, and have a minimum rate. |
| A liar hid the last validator with `retention = "full"`. | Readers tried eight encodings, and one liar could claim 16. | The limit is per claiming validator. |
| One liar's claim of pruning made empty validators skip a backfill for good, which left one whole copy and too few shards. | The skip is irreversible. | They report the skip, and a validator with the whole copy then writes the data shards. Undoing the skip would have needed a second backfill in the state machine. |
| A full disk during packing stopped the validator. | Every storage error was fatal, and all validators pack at the same time. | The job retries, and leaves 256 MiB to the log. |
| Reads of shards made holders look absent. | Inventories waited behind the paced pieces. | They have their own thread. |
| A repaired validator reported no incomplete period before it had an old public benchmark, so wiping all in turn could lose it. | The download was only started. | A shard is written after its public benchmarks, so the margin covers them. |
| **A confirmed proof was lost without any liar.** Backups were copied over the data directories, and the rounds after them were decided again. | The packs and shards of the abandoned rounds remained, counted as written on every validator, and permitted the deletion of the new rounds. Pruning checked only their checksums. | Each pass first compares the unpruned packs with the log. Deleting all files beyond the last record at a start would be simpler, but would destroy good shards after damage to the log. |
| The first fix above never restored a large blob from a slow holder with `retention = "full"`. | The minimum rate came from the reader's own link. | The allowance doubles after each failure. |
| A liar that claimed another's index removed that holder from the margin, so the `change` commands took its removal for free. | The first claim counted. | A member has precedence for its own index. |
| Stolen retired keys could confirm an invented encoding, and inflate the margin in `status`. | They counted like members. | Only members confirm. |

**Holdouts without any proof stay whole.** No shard has them, because a scheduled one may never have been released, and every validator must compute the same
manifest. Deleting them would lose rows that a member can still read. They cost 3 MB for each round in which no bank at all submits.

## Whole copies on a subset

[The experiment](../experiments/whole-copies) keeps each round whole on 16 of 31 validators, the fewest that survive 10 liars and 5 lost disks. Figures are per round of 10 MB,
with the range of three runs' means. The machine was five to fifteen times oversubscribed, which inflates the times of shards most, since they need threads and decoding.

| | 16 whole copies | **Shards, decoded by a validator** | Shards, decoded by the auditor |
| --- | --- | --- | --- |
| Disk per validator | 5.16 MB | 0.91 MB | 0.91 MB |
| Faults survived | 15 | 20 | 20 |
| Repair of one validator | 5.2 MB, 0.11-0.15 s | 10.0 MB, 0.45-1.33 s | 10.0 MB, 0.41-1.31 s |
| A read, over all links | 10.0 MB, 0.18-0.25 s | 19.1 MB, 0.44-1.95 s | 10.0 MB, 0.27-0.96 s |
| A read with 10 liars and 5 lost disks | 17-24 MB, 0.36-0.50 s | 35-38 MB, 1.13-3.04 s | 15-16 MB, 0.69-1.86 s |

Copies repair and read with half the traffic, and need no code. But they only halve the disk growth, where the target was a tenth, and have no slack above the required margin.
Old rounds are read rarely and stored for ever, so shards were chosen.

## Results

[The figures of release 0.3](performance-0.3.md#old-history) have the costs by age. A pruned round takes 1,103,786 bytes, against a target of 1.2 MB: 908 KB of shard, and the rest records and signatures.
The log, the index and the open holdouts stayed at 17 MB.

One ledger of 31 validators, with 600 registrations in round 1 and 6,000 proofs on 50,000 rows in rounds 5 to 14, was pruned and then went through these steps in turn. Each audit
covers all rounds from round 1, and gave the same summary as without faults, also from an export. The liars hold the data shards, claim them, and change a byte of every piece and
of every large response to a client. The other validators restart first, so that no cache helps.

| Before the audit | Liars, wiped | Received by the auditor | Between validators |
| --- | --- | --- | --- |
| Pruning | 0, 0 | 103 MB | 91 MB |
| The same | 10, 5 | 110 MB | 156 MB |
| Each of the 31 is wiped and repaired in turn, in 193 s | 10, 5 | 111 MB | 152 MB |
| 31 become 40, which replace the old shards in 35 s | 13, 7 | 121 MB | 191 MB |

One repair downloaded 110 MB to keep 11 MB. The same steps run with 7 and 10 validators in the ordinary tests.

The first run of that measurement waited for ever for a log under 2 MiB. The log was freed, but a running validator preallocates up to 16 MiB of zeros.
