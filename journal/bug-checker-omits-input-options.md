# The independent checker computed wrong ids

**Found by** the [promise check of 0.3](promise-check-0.3.md), whose run of the shipped binary had 13 untraced violations, and traced by an independent, model-run test.

**How it showed.** `hash_chain`, `saved_is_recorded`, `agent_result` and `result_is_reported` failed for a few submissions.

**Cause.** `tests/promises/ledger_encoding.py` left a network's input options out of its header, so the id and the Merkle root were wrong for every network that has one. The run's output is lost, so
it cannot be shown that this explains all 13.

**Fix.** The encoder writes the three option bits. The summary of the promise check now names those violations.

**Test.** `tests/promises/test_ledger_encoding.py` compares an id with the one that validators signed in the fixture of format 3. It fails without the fix.

**Cost.** None.

**The repeated run.** `run_deployment.py` ran 073d09c on one machine: 31 validators on 5 cores, and 150 agents and a curator on 6 others, for seven rounds of 100 s with seed 7. That build had no link-time optimization in the upper crates.
The faults followed the first run's, with kills for power losses and pauses for partitions: 10 validators killed in round 1, all killed at T − 22 s of round 2 and at T of round 5, 10 paused early in round 3, one wiped in round 4,
and 10 paused from T − 20 s of round 4. `check_deployment.py` found no violation in 1,440 receipts, 1,410 results, 42 late submissions and the balances, and detected its planted ones. Every bank was scored in every round.
The audit passed with all receipt files, on 1,170 proofs. A larger run was not tried.
