# With a curator, a submission hung until the deadline

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** Without a reachable validator, `submit --model` ignored `--retry-seconds`, and ended at the deadline without an outcome.

**Cause.** The wait for the record that names the benchmark ended only at the deadline.

**Fix.** That read has the timeout of the submission, and then gives `unreachable` or `no_quorum`. If an earlier submission of the model to
the round may be recorded, that one is sent again instead. Python's `submit` limits only its first read, so that a short outage does not end
a wait for a holdout. `prove`, `verify` and `benchmark fetch` fail at once if at most f validators answer.

**Tests.** `a_submission_that_needs_a_record_is_refused_in_an_outage`.

**Cost.** A stall that outlasts the retry time now needs a second run.

**Silent validators.** Another such test paused five of seven validators. With `--retry-seconds 2`, `submit` took 25 s and Python's 45 s, because learning the configuration had only the
requests' timeouts, and Python did it twice. It now has the timeout of the submission, and a failed one is not repeated at once. A bank that needs longer to catch up must raise `--retry-seconds`.
The test is `silent_validators_delay_a_refusal_by_one_timeout_for_the_configuration`.
