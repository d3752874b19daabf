# New validators waited for proofs that had been pruned

**Found by** an independent, model-run test of changes of the committee.

**Symptom.** Four validators had pruned, and nine with a longer retention time joined. Those stayed at `backfilled_round` 0 and wrote no shard, so pruning stopped and `status` failed.

**Cause.** Rule H8 skipped a period that had not expired only if more than f members had pruned it. With 13 members f is 4, and only four ever had those rounds.

**Fix.** For the periods that ended under an earlier committee, it suffices that more of its remaining members have pruned them than that committee's f. Only that committee stored those rounds, so a new validator
already relies on it for them. Retired keys do not count.

**Tests.** `new_validators_skip_the_rounds_that_a_former_committee_of_at_most_f_members_has_pruned` and `a_former_committee_has_pruned_what_more_remaining_members_claim_than_its_fault_limit`.

**Cost.** If that many of its members lie, a validator that lacks those periods fetches shards instead of whole proofs, and does not verify the proofs itself. No copy is deleted any earlier.
