# One faulty validator failed a read of the balances

**Found by** an independent, model-run test of reads with a faulty validator.

**How it showed.** A validator reported a round before the others, and withheld its balances. `ledger balances` failed.

**Cause.** The client had learned of the round, and took the correct validators' balances of the previous one for invalid answers. Other reads of a new round use a long poll, which this route lacks.

**Fix.** The client asks a validator that is behind again, for as long as such a poll lasts.

**Test.** `waits_for_the_balances_of_a_round_that_only_a_faulty_validator_has_reported` fails without the fix.

**Cost.** A read that no validator can answer fails 2 s later.
