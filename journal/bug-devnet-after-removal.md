# A devnet did not resume after the removal of a validator

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `zkpot devnet` never printed `ready`, and stopped its healthy validators after 15 minutes.

**Cause.** It waited for every validator of the genesis, and a removed one is never ready.

**Fix.** It follows the configuration as a client, and waits for the members of the newest one. There is no cost.

**Test.** `resumes_after_the_removal_of_a_validator`.
