# An unreadable sector or a missing segment made every start fail

**Found by** an independent, model-run test of disk faults on release 0.3.

**Symptom.** Every start exited with status 1 after `EIO` in the watermark or after the last frame, and after the loss of the first segment with the watermark and the index.

**Cause.** Only reads below the watermark treated such errors as damage. Above it, a start also discarded all frames after the first invalid one, so a lost watermark
and one damaged frame lost every later commit.

**Fix.** An unreadable watermark counts as lost. A start searches for [tagged frames](bug-forged-log-frames.md) above the watermark too: a frame is written only once
all earlier ones are durable, so a later frame proves that the invalid bytes are damage. An unreadable end of the log is damage too, and is not reused.

**Tests.** `starts_with_an_unreadable_sector_in_the_watermark_or_after_the_last_frame` and `keeps_the_commits_after_damage_without_the_watermark`.

**Cost.** A start after a kill reads the reserve, of at most 16 MiB, twice.
