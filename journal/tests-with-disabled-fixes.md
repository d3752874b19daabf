# Two more tests with their fixes disabled

| Fix | Disabled part | Result |
| --- | --- | --- |
| [A blocked standard error](bug-blocked-standard-error.md) | The queue of log lines | `a_validator_with_a_blocked_standard_error_reports_rounds_and_stops` times out. |
| [A forest's size in the submission's time](bug-forest-size-in-submission-time.md) | The cache's lookup | `a_known_model_is_not_committed_again` fails. |
| The same | The use of the cache by `Bank`, or its early filling | That test passed. The new `a_submission_fills_the_cache_before_any_validator_answers` fails in both cases. |

The cache of decoded models was not disabled.
