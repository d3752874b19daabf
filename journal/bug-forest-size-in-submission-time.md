# A submission's time showed the size of its forest

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** An agent's proof left 87 to 286 ms after the round's opening, by the secret number of trees and leaves. Python's calls differed
likewise.

**Cause.** The commitment was computed, and the model decoded, before each submission and outside the padded interval.

**Fix.** Commitments and decoded models are cached, and a call fills the cache before its first request. The agent decodes its file only
after a change.

**Tests.** `a_known_model_is_not_committed_again`. The time itself has no test, because CI shares its cores.

**Cost.** Up to four more copies of models in memory. Comparing and copying a model still takes time in proportion to its size.
