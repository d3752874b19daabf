# Bytes of a proof were replayed as log frames

**Found by** an independent, model-run test of disk faults on release 0.3.

**Symptom.** A bank sent an invalid proof that consisted of log frames, with checksums for guessed offsets. After one flipped bit in that proof and a replay, the
validator served the bank's header for a final round, or failed at every start. Another proof, of 61,680 log items, hung a start, and hung the pruning thread
so that SIGTERM had no effect.

**Cause.** After damage, the replay tried every offset, including those inside the damaged frame, and a CRC-32 has no secret. For each candidate it walked
all items, which is quadratic in a proof's length.

**Fix.** The first item of each frame is a tag: an HMAC of the frame's offset and length under the validator's secret key. The search accepts only tagged frames,
whatever their items are. It checks a candidate in constant time, and an index rebuild or a pruning can interrupt it after each 64 KiB.

An untagged frame, which earlier releases wrote, is accepted only where the previous frame is known to end. A damaged one is skipped by its length if an item ends
there and its checksum matches at the end of no item. If only the length is damaged, the checksum does match at the true end. If the length is intact, it is right.
So a wrong skip needs damage to both the length and another part of the frame, and a damaged length that equals the end of an item.

| Option | Why not |
| --- | --- |
| A random secret in a file | Its loss would make the whole log unreadable. A data directory already belongs to one key. |
| A new frame header | Release 0.3 would take every frame for damage, so the directory would need a version and could not go back. It ignores the tag, whose key is the header of round 0. |
| Rewriting old logs at the upgrade | It moves every offset of 12 GB. The old part is pruned within a week anyway. |
| Trusting any length of a damaged frame | One flipped bit of the length can point into a proof. |

**Tests.** `storage::tests::forgery` forges each kind of item in tagged and untagged logs, flips every bit of a frame's first bytes, and counts the bytes that
a search reads. Without the fix it read 90 MB for a proof of 34 KB.

**Cost.** 29 bytes and one HMAC per commit. If the end of a damaged untagged frame [cannot be determined](bug-untagged-log-skipped.md), a replay skips the
remaining untagged frames, and the peers supply their values. A log that was copied from another validator is no longer readable.
