# A release was refused right after its upload

**Found by** an intermittent failure of its test, which then got a retry.

**Symptom.** A validator answered `benchmark_unavailable` to a release after it had confirmed the upload of the rows.

**Cause.** Requests and events reach the consensus thread in separate queues, so the release overtook the event of the upload.

**Fix.** The response to an upload waits until the consensus thread has handled that event, which is its only cost.

**Test.** `votes_for_the_release_of_a_rolling_holdout_only_once_it_holds_the_rows`, without its retry. The race is rare, so that test seldom fails without the fix.

Later, 60 runs passed with twelve at a time on three loaded cores. So did 48 without the fix, so stress neither shows another cause nor confirms this one.

`answers_an_upload_only_after_the_replica_has_handled_its_event` blocks the consensus thread during an upload. It failed in 3 of 3 runs without the wait.
