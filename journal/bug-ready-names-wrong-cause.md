# `/ready` blamed the quorum for other causes

**Found by** two independent, model-run tests, of platforms and of the proof path.

**Symptom.** With a hung write it said that no quorum was reachable. After a restart, a validator that had stopped on an invalid proof said that it waited for peers.

**Cause.** The first answer ignored the stall's reason. The second tested for recovery first, which such a validator never appears to leave.

**Fix.** Both causes come first. The hung write is logged whenever it begins, and the stop at each start. It has no cost.

**Tests.** `does_not_report_a_round_whose_rewarded_proof_fails_on_dalek` now restarts the validator, and `a_validator_reports_a_hung_file_system_and_resumes_after_it` covers the hung write. Each fails without its part of the fix.
