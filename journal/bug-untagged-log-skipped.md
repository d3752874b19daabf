# One gap made the rest of a log of release 0.3 unreadable

**Found by** an independent, model-run test of the fix for [forged frames](bug-forged-log-frames.md).

**Symptom.** Four validators had pruned under release 0.3, and lost `index.redb` and `packs/pruning`. All stayed at round 0, although their logs were intact. They also stalled
when each lost its index and one bit of a frame's length. Release 0.3 recovered from both.

**Cause.** After a gap, a replay searched only for tagged frames, and such a log has none.

**Fix.** A replay determines two more frame boundaries without a search:

- Pruning punches a hole up to the first frame that it keeps, which `SEEK_DATA` finds. Written zeros or a missing segment do not count, because such damage can end within a proof.
- If only a frame's length is damaged, its checksum matches at its true end. A bank could arrange another match, so the match must be the only one, the frame must be below
  the watermark, and its length must point to neither a valid frame nor the watermark.

**Tests.** `finds_untagged_frames_after_a_pruned_prefix_but_not_after_a_lost_one`, `keeps_the_untagged_frames_after_a_damaged_length` and `ignores_a_checksum_match_if_the_length_may_be_intact`.

**Wide damage.** A model's reading of that fix found that wider damage to a frame's header still hid the later untagged frames from a new index. A start now copies the index of an untagged log to
`packs/index-copy`, while it is intact. A new index begins with that copy unless all those frames are valid, so no untagged frame is ever looked for again, and damage costs only the values that it touches.
Pruning deletes the copy with the last untagged frame. A start replaces a copy that is damaged, or whose checksum of the last 256 bytes that it covers does not match the log.
The first version compared only lengths and read only the copy's summary. A model-run test of it rolled an upgrade back, and a later rebuild adopted the state of forgotten rounds.
`ignores_the_index_copy_of_another_log_that_is_at_least_as_long` and `replaces_a_damaged_index_copy_at_the_next_start` show these.

| Option | Why not |
| --- | --- |
| A list of the frames' offsets | It needs a scan of the whole log, and has a gap after any earlier damage. |
| Tags written into the old frames | A header has only 32 spare bits, and a torn write would destroy an intact frame. |
| A search that accepts a chain of frames which ends at a known boundary | A proof can be the last item of its frame, so a forged chain ends at a true boundary too. |

The same reading found that damage to both an item's length and the next frame could lead to a checksum match within a proof. Every value before a match must now decode, which one with a wrong length does not.

A model-run test of the operator's tools then found that one flipped bit in an item's key or length hid the later frames too, in 679 of 700 trials. The checksum locates a single damaged byte,
so such a frame is now skipped by its length if correcting that byte makes every value decode. `loses_only_the_untagged_frame_with_any_one_damaged_byte`,
`keeps_the_untagged_values_after_wide_damage_if_a_start_has_had_their_index`, `replays_no_frame_after_a_checksum_match_within_a_proof`, `ignores_the_index_copy_of_a_longer_log` and
`starts_without_a_damaged_index_copy` show these.

**Cost.** The first start on an old directory writes about 48 bytes for each transaction in the log. A rebuild reads the untagged part twice.

**Predicted damage.** A test of all combinations of three damaged lengths, those of the frame, the item and the proof, showed that a proof could still pass for a frame. With the first two, a bank can even make the
checksum match. An untagged frame is now valid, or is skipped by its length, only if every value decodes and every proof has the hash in its header. So it cannot end within a proof.
`replays_no_frame_from_a_proof_whose_bank_has_predicted_several_damaged_lengths` shows it. A replay and pruning now hash the untagged proofs. Wide damage within a proof is no longer skipped without the index's copy.

**A hole that ends within a proof.** An interrupted pruning leaves one, and the frame after it was accepted even in a log that had only tagged frames. Now only a start accepts it, and only if `packs/` has a file and no
tagged frame follows. Any other log with untagged frames has had a copy of its index, unless every start of this release so far has found journal entries missing, which postpones the copy.
Without it, the peers supply those frames. `replays_no_frame_from_a_proof_after_a_hole_in_a_log_with_tags_or_without_packs` shows it.

**The copy's binding.** A model-run test found that one flipped bit in the last 256 bytes of the old log made the copy count as another log's. With wide damage and a lost index as well, a lone validator served none of its records.
A copy whose checksum of those bytes differs is now used if they are in no valid frame, and the next valid frame has a tag. A log that an earlier release has continued from a backup has no such frame, because each start checks the copy first.
`uses_the_index_copy_after_damage_to_the_last_bytes_that_it_covers` and `ignores_the_index_copy_of_another_log_that_has_tagged_frames_after_it` show it.

**Limits.** If the index is lost before the first start of this release, or together with its copy, the peers supply the untagged values after wide damage. No replay can do that safely: a log whose damage
ends inside a proof that consists of frames has the same bytes as one in which those frames are genuine. `keeps_the_untagged_values_after_wide_damage_before_the_first_start` is therefore expected to fail.
`reports_and_keeps_the_untagged_bytes_after_wide_damage_before_the_first_start` shows what happens instead: the start reports the loss, counts as restored, overwrites nothing, and is whole once the values are appended again.

**Open: a hole before the first start.** A log of release 0.3 has packs, has lost both its index and `packs/pruning`, and begins with a hole that ends exactly where a bank has put a frame into its proof.
`replays_no_frame_from_a_proof_after_a_hole_in_a_packed_log_without_any_tag` is expected to fail. A completed pruning leaves the same bytes.

| Option | Why not |
| --- | --- |
| Accept no frame after a hole | That is this entry's first bug: if all validators lose those two files, no peer has the rounds. |
| Skip the length of the largest proof after the hole | It loses rounds in the same case, and a short log altogether. |
| Accept only authentic values there | Records and transactions can be verified. The checkpoint, the journal and the reported round cannot, and a pruned log is useless without them. |
