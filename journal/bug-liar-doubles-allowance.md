# A liar's slow pieces delayed a repair without bound

**Found by** [an earlier review](history-review.md), which recorded it as a limit.

**Symptom.** While too few holders of a period were reachable, each attempt doubled the time that an invented encoding may take. After two timeouts, a read that was in progress when a
holder returned fetched 287 more of the liar's pieces.

**Cause.** The allowance must grow so that a single slow, correct holder succeeds, but nothing ended it.

**Fix.** During such an attempt the reader takes a census every 5 s, and resets the allowance if a new validator claims shards. Each validator counts as new once per period, so
liars cannot keep resetting that of a correct holder. A fixed cap would have excluded a holder on a slow link.

**Test.** `an_allowance_that_a_liar_has_doubled_ends_when_a_holder_returns`.

**Cost.** Those censuses. While no holder returns, the attempts still lengthen, and the job writes other periods only between them.
