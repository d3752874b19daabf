# Reports by name lost the rewards of a discarded bank

**Found by** two independent, model-run tests, of the members and of the operators' tools.

**Symptom.** A bank was discarded by a repair, and added again. `ledger statement --bank` and `ledger payouts --bank` gave 0 for the rounds in which it had earned 500,000. The audited payouts printed a total that their file lacked.

**Cause.** The name was resolved in the newest configuration, or matched only in the last round.

**Fix.** A report selects every id that has the name in one of its rounds. The short path for one id is taken only if no discarded bank can have had the name in the range.

**Cost.** Otherwise the report downloads whole records, as one for all banks does.

**Test.** `reports_by_name_include_a_discarded_bank_that_had_the_name`.
