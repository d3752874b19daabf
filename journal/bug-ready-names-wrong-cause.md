# `/ready` blamed the quorum for other causes

**Found by** two independent, model-run tests, of platforms and of the proof path.

**Symptom.** With a hung write it said that no quorum was reachable. After a restart, a validator that had stopped on an invalid proof said that it waited for peers.

**Cause.** The first answer ignored the stall's reason. The second tested for recovery first, which such a validator never appears to leave.

**Fix.** Both causes come first. The hung write is logged whenever it begins, and the stop at each start. It has no cost.

**Test.** The test of a disputed proof in the node's `tests/faults.rs` now restarts the validator. Only that test's script covers the hung write.
