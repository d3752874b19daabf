# Storage

## Problem

A receipt waits for two durable commits, the transaction and then its admission certificate, on 21 validators. The target is a p99 of
50 ms with 31 validators on one disk. The initial design named redb with two-phase commit, or fjall, from a measurement of one process in which
"latency decides nothing". That measurement does not hold for 31 processes that commit at the same moment.

## Options

`experiments/storage-engines` starts 31 processes on one ext4 virtual disk (AMD EPYC, 32 cores). At each arrival every process commits
20,000 bytes and then 1,700, batching overdue arrivals. The table has the time until 21 have finished both, as ranges over three
alternating runs. Compilers used up to half of the cores meanwhile. A run has 128 or 600 samples, so p99 is near the maximum.

| Store | 16/s: p50 (ms) | p99 | 300/s: p50 | p99 |
| --- | --- | --- | --- | --- |
| redb, two-phase commit | 19.0-21.4 | 37-42 | 33-46 | 92-126 |
| redb, one-phase commit (can drop a commit silently) | 14.8-17.4 | 28-36 | 50-54 | 65-99 |
| fjall | 6.1-7.5 | 12-17 | 9-13 | 13-41 |
| **append and fdatasync** | 6.7-7.9 | 12-14 | 12-13 | 22-27 |
| overwrite of a zero-filled file | 5.1-5.4 | 7-13 | 6-8 | 16-20 |

redb alone would use the whole budget. fjall is as fast as a plain append, and would have been the choice on these numbers. Reading its
journal code (3.1.14) decided against it:

- A byte that it cannot parse ends the journal: `JournalReader::next` truncates the file there and reports no error. A bit flip in a
  tag therefore drops every later commit, which for a validator means forgetting its ballots. The earlier bit-flip test had hit only values.
- A batch whose end marker reached the disk while a middle page did not is a `ChecksumMismatch`, so a power loss can leave a database
  that does not open.
- It opens its own files, so a test cannot fail each write and fsync.
- It writes each proof a second time when a memtable fills. All validators store the same bytes, so they would all flush at the same
  moment of a burst. This was not measured.

These are readings of the source, not observed failures.

## Choice

An append-only log holds everything, and redb holds only an index of it, written in the background two seconds after a round ends.
This departs from "redb or fjall" at the price of about 250 lines of framing and recovery. A commit is one write and one `fdatasync`,
and no value is written twice. Journal entries and discarded proofs stay in the log as garbage: a round of 600 transactions of 12.7 KB
takes 8.9 MB, of which 7.6 MB are transactions.

The zero-filled file is 2 ms faster, because ext4 commits no metadata. It was not built: it doubles the bytes written, and the filling
would have to be paced on a disk that the commits share.

**A torn write or damage?** With one fsync, a bad last frame could be either. A second fsync would settle it, as in redb, at twice the
latency. Instead each commit is followed by an unsynchronized write of the durable length to a second file. A bad frame below that
watermark is damage. The watermark can be stale only after a power loss, and then recovery from peers remains.

**A failed fsync.** Linux keeps the pages readable and marks them clean. A restarted process would replay a frame that is not on the
disk, act on it, and lose it at the next power loss. So a start rewrites and synchronizes every frame above the watermark. The simulated
disk in the tests behaves in this way.

**The index cannot be verified at start**, because redb's check reads the whole file. Every value carries a checksum of its key instead.
The first version had one key per proof. Flipping each third used byte of the file showed that a flipped key makes a proof look absent,
with no error. A round's locations are now one value, and only keys that must exist are looked up.

## An aged ledger

`.ci/checks/aged-ledger.sh` writes 263,000 empty rounds for 4 validators. In two runs on a loaded machine, a start took 14 and 21 ms
(with the verifier's tables already built), a header read over HTTP 0.6 and 0.7 ms, and an empty validator caught up in 37 and 39 s.
The process with all four validators peaked at 152 MiB in the second run. In the first it reached 1.1 GB, because the test's own
writer updated the indexes only once, at the end.

## Damage that 0.1 did not survive (C4)

Flipping bits near the start of each used page reproduced the abort: redb panics in a commit, and again in a destructor while it
unwinds, where `catch_unwind` cannot help. A check of the whole file at each start grows with the ledger, and a marker file around each
commit would turn a kill into a full replay. So a panic hook, which runs before the abort, overwrites the index's magic number, and the next
start rebuilds it. Three flipped bits that abort were each followed by a successful start. The test uses an ordinary panic.

An emptied data directory went unnoticed because an unlinked file stays writable: the validator signed for writes that no start would
find. Each commit now compares the log's length, with an unlinked file counting as empty, before the write and after the sync.
