# `zkpot.Agent` did nothing if its metrics port was in use

**Found by** an independent, model-run test of the banks' clients.

**Symptom.** The constructor succeeded, and a program that did not iterate over the events lost every round.

**Cause.** The port was bound in the spawned task, whose error only the iterator returned.

**Fix.** The constructor binds it.

**Test.** `test_refuses_a_metrics_port_that_is_in_use`.

**Cost.** None.
