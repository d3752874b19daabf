# Retired validators end the submission of a client that does not retry

**Found by** the simulator, in 1 of 200,000 new seeds (41034272, with 4 validators). It is open, and no fix was tried.

**How it showed.** Two of four validators had been replaced, and still ran. A bank that knew only the genesis, and had a retry timeout of 0, got `no_quorum` from both and ended as `refused`,
before a remaining validator had told it of the new configuration. The outcome is true, but a healthy quorum was reachable. It was not reproduced on processes, where the commands synchronize first.

**Test.** `refusals_of_retired_validators_do_not_end_a_submission_without_retries` is the expected failure.
