# The manual told a removed validator's operator to run `zkpot status`

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The validators refused that operator's key, so the command could not say whether the removed validator must keep running.

**Cause.** The manual did not say who runs it. The refusal is intended: [a removed key loses its access](bug-access-after-removal.md).

**Fix.** The manual names a remaining member. No program changed.

**Test.** After a removal of one of five real validators, the command exited with 1 for its operator, and said that the key is not a member's. It reported `Healthy` to another operator. No test in the project covers the wording.
