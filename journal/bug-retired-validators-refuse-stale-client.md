# Retired validators end the submission of a client that does not retry

**Found by** the simulator, in 1 of 200,000 new seeds (41034272, with 4 validators).

**How it showed.** Two of four validators had been replaced, and still ran. A bank that knew only the genesis, and had a retry timeout of 0, got `no_quorum` from both and ended as `refused`,
before a remaining validator had told it of the new configuration. The outcome is true, but a healthy quorum was reachable. It was not reproduced on processes, where the commands synchronize first.

**Cause.** A submission ended as soon as a quorum had refused it and no retry was left, even if those refusals were temporary and other answers were outstanding.

**Fix.** Temporary refusals end it only once every other validator has answered, or has been silent for the request timeout. Any answer may name the new configuration.

**Tests.** `refusals_of_retired_validators_do_not_end_a_submission_without_retries` and `temporary_refusals_without_retries_wait_for_the_outstanding_answers` fail without the fix.

**Cost.** Beside a silent validator, a client that retries for less than 10 s gets such a refusal only after 10 s, or at its own timeout.
