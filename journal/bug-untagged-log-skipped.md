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

**Limits.** Peers must still supply the remaining untagged frames after wider damage to a frame's header, or if both files are lost and the first segment has no hole.
By reasoning, a proof that release 0.3 stored could pass for a frame in two cases, each of which needs the bank to predict the fault's offset: a pruning is interrupted between two steps
and both files are then lost, or an item's length and the next frame are both damaged.
