# `submit --model` did not retry its download

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** It failed at once, without an outcome, if the validators or the rows arrived within `--retry-seconds`.

**Cause.** Only the sending had retries.

**Fix.** The download has the same retry time, and then gives a refusal. Python still raises `NoBenchmarkError` for rows that are not
released.

**Tests.** `submit_repeats_a_failed_download`.

**Cost.** None.
