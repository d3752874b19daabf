# Python's recovery returned the receipt of a registration

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** If `submit` raised `OutcomeUnknownError` while it registered, the documented `resend` returned a `Receipt`, and nothing was
submitted.

**Cause.** The file of the error was the registration's, and nothing recorded that it was the first step of a submission.

**Fix.** `submit` leaves an `ID.submit` marker beside that registration. `resend` settles it, and then continues with the stored copy of the
model, also in another process. It has a `timeout`, like `submit`.

**Tests.** `a_resend_continues_a_submission_that_ended_at_its_registration`.

**Cost.** Such a `resend` waits for a holdout.
