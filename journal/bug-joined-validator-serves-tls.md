# A validator that joined with an HTTP `api_url` served TLS

**Found by** two independent, model-run tests, of the core and of the operator's tools.

**Symptom.** It finalized rounds, but banks could not use it until it restarted.

**Cause.** The default of `api_access` was resolved once, before the validator had an entry.

**Fix.** If `api_access` is not set and the API listens on loopback, each connection and request follows the validator's current entry. No other validator can become plaintext that way. It has no other cost.

**Test.** `a_validator_that_joins_with_an_http_url_serves_plaintext_without_a_restart` times out without the fix.
