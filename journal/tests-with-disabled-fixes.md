# More tests with their fixes disabled

| Fix | Disabled part | Result |
| --- | --- | --- |
| [A blocked standard error](bug-blocked-standard-error.md) | The queue of log lines | `a_validator_with_a_blocked_standard_error_reports_rounds_and_stops` times out. |
| [A forest's size in the submission's time](bug-forest-size-in-submission-time.md) | The cache's lookup | `a_known_model_is_not_committed_again` fails. |
| The same | The use of the cache by `Bank`, or its early filling | That test passed. The new `a_submission_fills_the_cache_before_any_validator_answers` fails in both cases. |
| The same | The agent's use of the cache for a registered model | Both tests passed. The new `selects_a_known_registered_model_without_decoding_its_copy` fails. |
| [The lock of the request backlog](bug-checker-shares-locks.md) | The consensus thread's `try_lock` | `a_preempted_background_thread_blocks_neither_the_replica_nor_the_foreground` deadlocks. |
| The same | The separate map of background arrivals | That test fails, at an assertion that was added for this case. |

Not disabled were the agent's cache of the models of other schemas, its decoding of the model file only after a change, and the API's choice of the backlog's map.
