# A validator with a damaged journal counted as one that had forgotten nothing

**Found by** a model-run review of the storage code. Release 0.3 listed it as a known issue.

**Symptom.** Two of four validators lost an admission to damage, and started while the third signer of its receipt was down. They answered each other's recovery, so the round could be finalized
without a saved submission. Likewise they could contradict the ballots of a decided view. A validator also lost a stored stop of reporting.

**Cause.** A start skipped the damaged entries, and treated the directory as original. The stop had its only copy in the journal.

**Fix.**

- A start that may lack entries of the open rounds marks the directory as a copy, before any repair hides the damage. By rule R8 it then answers nobody until f + 1 validators that forgot nothing have answered.
  Those include a signer of every certificate and receipt. A gap does not count if a checkpoint follows it, or an entry of a round before the last final one.
  At first two consecutive records were enough. An independent, model-run test then lost a submission, because repairs of old records look the same.
- `packs/stops` has a second copy of each stop. The journal's copy repairs it after each record.

**Cost.** If a quorum starts on damaged journals, or the only validator does, an operator must confirm the last round. Release 0.3 ignores the new file.

**Tests.** `validators_with_damaged_journals_wait_for_one_that_kept_the_admission`, `only_damage_since_the_open_rounds_could_have_opened_counts_as_a_loss_of_journal_entries` and `keeps_a_stop_of_reporting_whose_journal_entry_is_damaged`.

**What remains.** Like one on an empty disk, such a validator can contradict a ballot that no responder has seen, so it counts among the f faults. Only abstaining from both open rounds prevents that.
With f validators down, those rounds need its ballots, so one flipped bit would stop a reachable quorum. This is a trade-off: a fix exists at that cost.
`a_validator_without_its_journal_does_not_contradict_a_ballot_that_no_responder_has` is expected to fail.
