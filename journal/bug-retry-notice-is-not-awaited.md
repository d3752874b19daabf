# A round did not wait for the detached notice of a retry

**Found by** an independent, model-run review of [lasting notices](bug-notices-lapse.md), which had caused it. No release has the bug in this form.

**Symptom.** A submitter's request was read 7 s before the deadline, and its votes were lost with its connections. The detached notice of its retry arrived 0.7 s before the deadline, and the request 1.5 s later. All validators had sealed by then. Release 0.5.0 recorded the submission.

**Cause.** A request can overtake its detached notice, so a request that has been read hides that notice. It did so for the rest of the round. Release 0.5.0 did that too, but only for a key with several streams.

**Fix.** A request now hides a notice only if that arrived before the request was read, or up to 2 s later if the key had several connections. Without those 2 s, each notice that a processor's request narrowly overtakes would delay the record by up to 5 s.

**Tests.** `the_round_waits_for_the_detached_notice_of_a_retry` and `only_a_notice_that_arrives_after_its_request_announces_a_retry`. `the_round_does_not_wait_for_a_notice_that_its_request_has_overtaken` covers the 2 s.

**Still open.** A key with several connections that retries within those 2 s keeps its stamp, but the round waits for it only if the first request got a vote.
