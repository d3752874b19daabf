# A replayed proposal let retired keys give an empty validator a false state

**Found by** an independent, model-run test of the signatures' soundness.

**Symptom.** Retired keys applied a recorded removal to the genesis instead of its real parent. The resulting set of one validator confirmed its own forged state, which an empty validator adopted in 6 of 11 starts.

**Cause.** A proposal named its validators only by `committee_round`, and the sender of a snapshot supplies the parent and chooses the round of each change.

**Rejected.** Comparing `committee_round` with the known one is not enough, because the forger chooses the round that the next one is compared with.
A new field of `Proposal` would have changed every stored proposal's layout and hash.

**Fix.** From rules version 5 on, `Proposal::new` appends the edit `require_validators` with the hash of the set. It is checked whatever version the sender claims for the parent.
For a proposal without it, the threshold of R11 does not fall: it is f + 1 of the largest set since the last bound step, which is at least that of a set that existed.

**Cost.** If proposals of version 4 have more than halved the validators, too few may be left for that threshold. An empty validator then replays records until it has passed those changes.
The next change of the validators under version 5 ends that. Introductions still accept such a replay; they only select addresses to dial.

**Tests.** `only_a_proposal_that_is_bound_to_the_validators_lowers_the_required_confirmations` and `a_proposal_of_version_5_applies_to_no_other_validators_with_its_committee_round`.
