# Repeated and concurrent Python calls diverged

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** A second run registered the first run's blinding but saved its own. Eight threads that submitted one model used up the round's
limit.

**Cause.** The reused seed did not reach the `Model`. Nothing ordered the search for a stored transaction against the storing of a new one.

**Fix.** `submit` and `register` give the `Model` the seed that they use. A `Bank` holds a lock from the search until the transaction is
stored, and remembers a seed that has no transaction yet.

**Tests.** `test_second_run_saves_the_registered_model` and `test_threads_send_one_transaction_for_one_model`.

**Cost.** The registrations of one `Bank` are sent one at a time. Separate processes can still each make a submission.
