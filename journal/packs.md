# Packs and pruning

## Problem

A round of 600 banks took 11.4 MB on every validator, for ever, in a log that could only grow. With the proofs and holdouts [as shards](shards.md),
the rest of a period has to outlive its part of the log, and that part has to leave the disk. This is the first code that deletes confirmed data.
The commit of a receipt had to stay one append and one `fdatasync`, and the directories of 0.1 and 0.2 had to work without a conversion.

## Layout

| Option | Verdict |
| --- | --- |
| One file per period with records, shards and certificate, as designed | A change of the committee would rewrite the records, and a damaged shard would endanger them. |
| **A pack that no committee affects, and separate shard files** | Chosen. Two encodings can coexist. |
| Whole transactions in the pack, without proofs | The record already has every header. A round needs only 64 bytes per entry, and registrations need no code of their own. |
| Packs in the redb index | The index would grow for ever, and its rebuild would read five years of packs. |
| **A table of fixed slots at the start of each pack** | Chosen. The period gives the name and the round gives the slot, so there is no catalogue, cache or open file. A table at the end would be lost with any truncation. |
| A new log segment per period | Old directories have no such boundaries, and rounds overlap in the log anyway. |
| **Keep the 1 GiB segments, unlink them, and punch a hole in the first** | Chosen. No offset changes, so the index and the frames' checksums stay valid. |

The rejected options were not built. A pruned holdout is requested by its digest alone. A marker file per holdout would need its own repair, so
each pack lists its holdouts, and the first search loads 8 bytes of each digest: 2 MB after five years.

## Where the log is cut

The log is not in the order of the rounds. Round r + 1 begins before record r, backfill appends proofs days late, and an empty validator appends
five years of records in descending order. So pruning reads the log from its start up to the first frame with a value of a later round. That costs one more
read of each byte, and does not depend on the index, in which a flipped key could hide a location. The index is consulted only at a damaged frame,
whose other values can be intact.

The cut is stored, and is a frame boundary. Searching for the first frame in what remains would have needed no file, but the search would start
inside a proof, whose bytes a bank chooses, and a CRC does not authenticate a frame.

**A bug that pruning would have made routine.** A replay with a gap treats every transaction as one of an open round until a checkpoint arrives, and
dropped those that followed their record. In 0.2 that needed a damaged record and a lost index, and peers repaired the loss. A pruned log always begins with a gap,
so each rebuild of the index would have dropped backfilled proofs.

**Two mistakes in the first scrub of packs**, found by reading the archive job against it. It repaired a configuration only once its pack was intact, while a pack
is rewritten only with its configurations, so a deleted `packs/` would never have come back. And it no longer checked the public benchmarks of pruned rounds.
The test on the directories of 0.2 now deletes `packs/` on two of four validators, one of them with its index, and damages such a benchmark.
A second reader found two more: the same omission for rounds whose backfill was skipped, and that a validator with a longer retention time than its peers
asked them only for whole proofs, which they no longer had. The repairer now falls back to the shards.

## The index did not shrink

The guess was that redb would release the free end of its file. After pruning a year's backlog it stayed at 11.2 of 12.3 MB, through 1,460 further periods.
It is now compacted when its values fill under an eighth, which left 0.19 MB. That blocks reads of history, though no commit. It was not timed on a large index.

## Commits during background work

`experiments/background-writes/measure.py` commits 12 KB every 2 ms while another process writes 160 MiB or frees 1 GiB within 8 s, on one ext4
virtual disk of an otherwise idle machine. The table has the ranges of four runs. Two more had an idle p99 of 3 to 4 ms because the host was busy; their
maxima were 6 to 8 ms in steps, and 43 to 68 ms at once.

| Meanwhile | p99 (ms) | Maximum (ms) |
| --- | --- | --- |
| Nothing | 0.37-0.47 | 0.5-1.7 |
| Writing, one `fdatasync` at the end | 0.39-0.52 | 26-37 |
| **Writing, one per MiB** | 0.61-2.70 | 3.0-6.8 |
| Freeing at once | 0.39-0.49 | 14-24 |
| **Freeing 8 MiB at a time** | 0.83-1.16 | 1.5-4.3 |

Steps are not free: they add about 0.3 ms to the p99 of a commit, where one large operation leaves it unchanged. They were chosen because all validators pack
the same period at about the same time, so a long stall would hit a whole quorum, and it grows with the file: 15 times at 12,000 banks.

## Results

`storage::tests::disk_usage` uses the real store on ext4, with 600 banks, certificates of 31 validators, and filler bytes for proofs, holdouts and shards.
Over 288 rounds with a window of 24, the allocated size grew by 1,077,020 bytes a round: 906 KB of shard, and the rest records and signatures. The log, index and
holdouts stayed at 174, 2.1 and 76 MB.

With 1,826 packs of 144 one-bank rounds, on a loaded machine with a warm cache, opening the store took 4 to 13 ms, against 1 ms with 365. It lists `packs/` once. Without
an index it took 38 ms. A header took 14 µs, the first search for a holdout 46 ms, and later ones 0.17 ms. No file stayed open.

## Crashes

The simulated disk now has a directory, and a power loss keeps any subset of its unsynchronized changes. The test stops at every write, `fsync`, rename and
discard of packing and pruning two periods, with a kill, `EIO` and `ENOSPC`. It opens each possible disk, also without the index and the watermark, compares every value with the
reference, and lets the next run finish. Each of these changes to the source made at least one test fail:

| Removed or changed | Failing tests | The test of every write among them |
| --- | --- | --- |
| The `fsync` of a file before its rename | 3 | yes |
| The `fsync` of the directory after it | 3 | yes |
| The `fsync` of the directory at a start | 1 | yes |
| The checkpoint's `fsync`; the checkpoint | 3; 7 | yes |
| Freeing the log before the configurations and the boundary are stored | 9 | yes |
| The copy of the configurations | 9 | yes |
| Keeping late transactions in a replay with a gap | 7 | yes |
| Reading the pack before pruning | 1 | no |
| Consulting the index at a damaged frame | 2 | no |
| Checking the boundary again after a read of the log | 1 | no |

The `fsync` at a start is for a process that was killed between a rename and its `fsync`. The next one sees the file, tells its peers that it holds the shard, and could still lose it.

The simulation does not cover the unlinking of real segments and holdout files. Both follow the last step that a read depends on.

## Power loss on separate machines

[The experiment](../experiments/power-loss) stops a validator at a chosen write, and its virtual machine then loses every unsynchronized write. Two ledgers of seven validators ran on
one core each, with 60 proofs every 3 s, and packed and pruned every round at once. In one all seven lost power together, so that no peer could cover for a missing `fsync`.
In the other, which had rolling holdouts, the same two did. Each had 28 outages in five minutes.

| The validator was stopped after | All seven | Two of seven |
| --- | --- | --- |
| A write to a temporary file | 36 | 5 |
| The rename of a pack | 36 | 5 |
| The rename of a shard | 32 | 6 |
| The rename of `pruning` | 28 | 6 |
| The deletion of a holdout | | 22 |
| None of these | 64 | 12 |

Before each of the 252 restarts, the disk had the pack and the shard of every period that it had pruned, with the same manifests as the others. No validator logged any damage.

- **Two of seven.** All 7,200 submissions got a receipt and were recorded, and the audit from round 1 passed after pruning. The checker had not been given the outages,
  and reported only 29 late reads of a final round. The log of a validator that kept running shows every round final within a second.
- **All seven.** The checker found none of the 3,945 saved submissions missing from the records. The other 3,255 got no receipt. **The audit's result is unknown:** the generator's
  files were not copied before its machine was released, and only the start of its report had been read.

The second case was repeated on one machine with SIGKILL, over 60 rounds and 98 kills, and with the outages given to the checker. The audit passed. The only violations were 300 of
`delivered_is_recorded`, which are all submissions of five rounds; none of them had a receipt. After a restart of all validators, the interrupted round could take 4 to 5 s to
become final, and nothing is admitted beyond the two open rounds. That exceeds a round of 3 s.

An independent, model-run test later simulated 145 power losses of all validators. Nothing was lost, and all six audits passed.
