# A refusal inside a batch response kept its control characters

**Found by** an independent, model-run test of admission.

**Symptom.** `zkpot submit` printed a faulty validator's message unchanged, which overwrote the error line on a terminal.

**Cause.** The client sanitized only the error of a whole request, and not the refusals of a batch's members.

**Fix.** Both transports sanitize every message where they decode a response.

**Test.** `a_refusal_inside_a_batch_response_has_no_control_characters` fails without the fix.

**Cost.** None.
