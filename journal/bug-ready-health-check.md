# A balancer's `/ready` check made a restart permanent

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Two validators behind HAProxy stayed `recovering`, and the ledger stalled.

**Cause.** The manual allowed that check for the peer port. A validator receives only on connections that its peers dial, so it needs that port to become ready.

**Fix.** The manual requires a TCP check, and the changelog has the step. The code is unchanged, so a balancer that keeps the old check still has the problem. That test's script passes with the new rule; the project has no test of it.
