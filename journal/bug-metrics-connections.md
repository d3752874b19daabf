# Idle connections to the metrics address stopped the agent

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** With 1,100 of them and a limit of 1,024 file descriptors, the agent saved no round.

**Cause.** The server had no limit.

**Fix.** It keeps 32 connections, and closes the oldest for a new one.

**Tests.** `the_metrics_server_closes_its_oldest_connection`.

**Cost.** None.
