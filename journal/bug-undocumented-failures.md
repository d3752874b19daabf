# Three failures contradicted the page of the API

**Found by** an independent, model-run test of the validator's API.

**Symptom.** A transaction of round 0 got `internal`, a request that is not valid HTTP got no body, and an unsatisfiable `Range` got status 416.

**Cause.** Round 0 was taken for a pruned round. The page omitted the other two, which are the usual answers of HTTP.

**Fix.** Round 0 gets `not_found`. `docs/api.md` lists the other two.

**Tests.** `unusual_failures_have_their_documented_status_and_body`.

**Cost.** None.
