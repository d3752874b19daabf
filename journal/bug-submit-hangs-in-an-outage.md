# With a curator, a submission hung until the deadline

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** Without a reachable validator, `submit --model` ignored `--retry-seconds`, and ended at the deadline without an outcome.

**Cause.** The wait for the record that names the benchmark ended only at the deadline.

**Fix.** That read has the timeout of the submission, and then gives `unreachable` or `no_quorum`. If an earlier submission of the model to
the round may be recorded, that one is sent again instead. Python's `submit` limits only its first read, so that a short outage does not end
a wait for a holdout. `prove`, `verify` and `benchmark fetch` fail at once if at most f validators answer.

**Tests.** `a_submission_that_needs_a_record_is_refused_in_an_outage`.

**Cost.** A stall that outlasts the retry time now needs a second run.
