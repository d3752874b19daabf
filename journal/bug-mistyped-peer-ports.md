# Mistyped peer ports in a change stopped the ledger

**Found by** an independent, model-run test of the `change` commands.

**Symptom.** A change gave two of four validators ports on which they never listened. Rounds stopped two rounds after its activation, so no other change could be recorded.

**Cause.** Rule V4 dropped a former address once a quorum held two more rounds. That quorum was still linked through the former addresses.

**Tried.** The commands cannot refuse such a change. All validators may change their ports at once, and until they restart, a right port is as closed as a mistyped one.
Keeping the last working address only in memory would hide the mistake until enough validators had restarted.

**Fix.** A member's last three former ports on its current host stay among the stored former addresses. TLS proves the key there as anywhere.
R11 is unchanged: while it fetches a state, a validator still dials only the newest address. Former hosts expire as before, because the commands check new ones.

An independent, model-run test of that fix found that a validator which skipped the change by adopting a state knew no former port. The changes that prove a state now supply them.

A validator that was then removed lost its working port at once, so nobody could fetch its rounds or shards. Its former addresses now stay for as long as rule V3 keeps it, and the archive also dials
its last three former ports. The tests are `a_removed_validator_stays_a_peer_on_the_port_before_a_mistyped_one` and `a_retired_validator_serves_its_shards_on_the_port_before_a_mistyped_one`.

**Cost.** Each new link to such a validator races up to three more connections. The format is unchanged.
Clients use only the recorded `api_url`; `bug-running-quorum-gaps.md` covers its ports.

**Test.** `validators_that_never_listen_on_their_recorded_ports_stay_linked_across_restarts` stopped at round 5 without the fix. `a_validator_that_skips_a_change_of_ports_by_a_state_also_dials_the_former_ones` fails without the second part. The finders' scripts pass.
