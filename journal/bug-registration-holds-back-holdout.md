# One registration kept the curator from releasing a holdout

**Found by** an independent, model-run test of holdouts.

**How it showed.** A bank registered in the round after a file's announcement. The uploaded file was never released, although another bank was active, and eight rounds had no benchmark. After an outage, a later holdout overtook an uploaded one.

**Cause.** Unless the last round had a submission, the first registration since the cut-off set the earliest useful cut-off, whatever earlier rounds showed. A holdout with an earlier one was skipped even after its upload.

**Fix.** A submission on the current holdout makes every cut-off useful. A holdout whose upload has begun is never skipped, because its rows cannot be announced again.

**Tests.** `a_later_registration_does_not_hold_back_the_holdout_of_an_active_bank` and `an_uploaded_holdout_is_released_although_it_precedes_the_registration` fail without the fix.

**Cost.** Such a holdout can be in force for a round in which it admits no active bank.

## An advance registration was forgotten

**How it showed.** A bank had registered for the next schema in advance. After the schema change, the curator waited for the old holdout's expiry.

**Cause.** The registration counted in the round that recorded it, and was forgotten at the next cut-off.

**Fix.** It counts in the schema's first round. Once that is open, the curator searches the earlier records for one, so a restart loses nothing. If 256 records do not settle it, it assumes one.
Treating every schema change as a registration was rejected: without one, the first file's cut-off would precede the banks' registrations.

**Test.** `an_advance_registration_counts_from_the_first_round_of_its_schema` fails without the fix. **Cost.** Up to 256 records are downloaded once for each schema change and start.

## A curator that only announced and withdrew blocked the others

**How it showed.** A faulty curator announced two digests in each round and withdrew them later. The correct one announced nothing in 18 rounds.

**Cause.** Other curators' unreleased announcements counted as expected holdouts, and withdrawals freed the ledger's limit of eight.

**Fix.** They stop counting once that curator has withdrawn one or missed a release, until its next release. That state is only in memory, so a restart costs about two rounds.

**Test.** `announcements_do_not_count_from_a_withdrawal_until_the_next_release` is a unit test of the new code. Only the finder's script ran against the old one.
**Cost.** After a correct curator's withdrawal, another can announce a file sooner than needed.
