# The independent checker computed wrong ids

**Found by** the [promise check of 0.3](promise-check-0.3.md), whose run of the shipped binary had 13 untraced violations, and traced by an independent, model-run test.

**How it showed.** `hash_chain`, `saved_is_recorded`, `agent_result` and `result_is_reported` failed for a few submissions.

**Cause.** `tests/promises/ledger_encoding.py` left a network's input options out of its header, so the id and the Merkle root were wrong for every network that has one. The run's output is lost, so
it cannot be shown that this explains all 13.

**Fix.** The encoder writes the three option bits. The summary of the promise check now names those violations.

**Test.** `tests/promises/test_ledger_encoding.py` compares an id with the one that validators signed in the fixture of format 3. It fails without the fix.

**Cost.** None. The run has not been repeated yet.
