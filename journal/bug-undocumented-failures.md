# Three failures contradicted the page of the API

**Found by** an independent, model-run test of the validator's API.

**Symptom.** A transaction of round 0 got `internal`, a request that is not valid HTTP got no body, and an unsatisfiable `Range` got status 416.

**Cause.** Round 0 was taken for a pruned round. The page omitted the other two, which are the usual answers of HTTP.

**Fix.** Round 0 gets `not_found`. The other two were first only documented, which weakened the promise that every failure is JSON with the status of its code.
An unsatisfiable `Range` now has its own code, `unsatisfiable_range`, so that download tools still get 416.
hyper writes the 400 of a parse error itself, and has no setting for it. A filter on the stream withholds a 400 that is written while no response of the service is outstanding, and the validator then writes `malformed_request`.

**Tests.** `unusual_failures_have_their_documented_status_and_body`.

**Cost.** One allocation per connection, and a new error code at the end of the list.
