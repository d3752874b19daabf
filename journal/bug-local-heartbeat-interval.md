# A validator with its own `heartbeat_interval` kept losing its quorum

**Found by** an independent, model-run test of clocks and platforms.

**Symptom.** With `1s` or `50ms` on one validator, a fifth to a third of its requests for `/ready` got 503.

**Cause.** Each validator timed its peers out by its own interval.

**Fix.** Every validator sends at least at the default interval, and never expects more. That also works beside release 0.3 with its default, and needs no message.

**Cost.** A longer interval no longer saves messages, and a shorter one no longer detects failures sooner.

**Test.** `a_validator_with_its_own_heartbeat_interval_keeps_its_quorum`.
