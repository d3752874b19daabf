# A fork that dropped a configuration change was not detected

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A quorum decided rounds again, one of which had added a bank. The validator that kept the original records raised no alert, and `zkpot status` was healthy.

**Cause.** Rule R10 looked only at the other history's next record, whose certificate names a configuration that the survivor lacks. It was discarded as invalid.

**Fix.** Such a record starts a binary search over that peer's records, with the existing requests. The first round that differs has the same configuration in both histories, so its certificate can be checked, by the validator and by `status`.
It also works if only the new history has a change.

**Cost.** A faulty peer can cause about log₂(rounds) reads for each search, within its limit of reads.

**Test.** `a_fork_is_detected_if_only_one_history_has_a_configuration_change`.

## If the change concerned the survivor

**Found by** an independent, model-run review of the first fix.

**Symptom.** If the forgotten rounds gave the survivor another key or peer address, it only reported that it had no quorum, and `zkpot status` passed.

**Cause.** The search needs a link in both directions. The restored quorum refuses the new key, or dials the old address, and it ignores introductions because it has a quorum.

**Fix.** Every 5 s, a validator without a quorum, or whose peer does not dial it, bisects its own headers with that peer on a separate connection. Both sides verify the other's header and raise the alert.
The quorum must raise it too, because a client that knows only the new history cannot reach the survivor.
Accepting introductions in spite of a quorum was rejected: the introduced change belongs to the other history, so it must not select peers, and it does not help if the survivor was replaced in the new history.

**Cost.** A new protocol on the peer port, `zkpot-comparison/1`. Release 0.3 logs it as a refused connection. A peer that is down costs one more connection attempt every 5 s.
Anyone who knows the genesis hash can have headers compared, on a quarter of one thread, and learns whether a header that it already holds is the stored one.
After a real fork has been resolved, anyone who holds a header of the abandoned history can raise the alert again. Before, only a validator could.
`a_stranger_cannot_raise_the_alert_of_a_resolved_fork` is the expected failure.

**Test.** `a_fork_is_detected_on_both_sides_if_it_drops_the_new_key_of_the_survivor`.

Since a backup without `origin` counts as a copy, the first finder's script no longer forks. With `validator confirm` added to it, it passed 5 of 5 runs.
`fails_and_the_survivor_alerts_after_a_fork_that_drops_a_new_bank` covers that case with processes. It times out if both the search and the comparison below are disabled, and passes with the comparison alone.

## If the entries of both sides were replaced

**Found by** an independent, model-run test of the comparison.

**Symptom.** No alert was raised if the forgotten rounds replaced the keys, or the addresses, of the survivor and of all restored validators.

**Cause.** The transport dialed only peers, and neither side had the other as one.

**Fix.** A validator also compares with each key and address of an earlier configuration, newest first. It offers only the headers up to that entry's last round: validators that have forgotten their own replacement differ no later than that.
It skips an address that now belongs to itself or to a linked peer, which would count the handshake as refused.

**Cost.** One connection attempt for each former entry after a start, every 10 minutes, and every 5 s without a quorum, one at a time. It sends nothing beyond the TLS handshake unless the former key answers.
A successor that has a quorum can take 10 minutes to see a fork.

**Test.** `a_fork_is_detected_on_both_sides_if_it_drops_the_new_addresses_of_all_validators` timed out without the fix. The finder's script passes, with and without the successors running.
