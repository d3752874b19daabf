# An outage ended Python's wait for a holdout

**Found by** an independent, model-run test of the bank's clients.

**Symptom.** `Bank.submit` raised `UnavailableError` after an outage of over two rounds, although it waits without a timeout. Separately, `retry_seconds=-1` raised `OverflowError`.

**Cause.** Each round of the wait reads an earlier record, and that read gives up at the round's deadline. The range of `retry_seconds` was checked only by its conversion.

**Fix.** Once the call is waiting, it repeats a failed read every second. A value outside the range raises `InputError`.

**Tests.** `an_outage_does_not_end_the_wait_for_a_holdout` and `test_negative_retry_seconds_is_an_input_error`.

**Cost.** Without `timeout`, the call lasts as long as the outage.
