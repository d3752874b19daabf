# A change to validators that do not run stopped the ledger

**Found by** an independent, model-run test of disk faults and repairs.

**How it showed.** Two validators were added to four under keys that they did not have. The ledger stopped at the activation, and no change could undo it.

**Cause.** The commands contacted new validators only for `set_rules_version`.

**Fix.** If a change alters the set of validator keys, `submit` refuses it unless a quorum of the new set answers under its keys. `propose` and `inspect` report the same as "Not ready", because
new validators need not run yet. A kept key may answer at its old or new `api_url`. A new one must also run this chain and prove its key at its `peer_address`.
A failed connection there counts only if a quorum of the current peer ports can be reached from the same machine, because of firewalls.

The first fix only connected to the peer port, and an independent, model-run test stopped the ledger with two swapped addresses. The port now answers the ALPN entry `zkpot-key-probe` with its half of a handshake.

Reading found that a validator which kept its key could get any address, that a key rotation was refused while another validator was down, and that `--except` used the fault limit from before a removal.

- A new host of a kept key is probed like a new validator's. If it fails while the validator runs at its old address, the entry is *unverified*. So is a new key at the addresses of a running validator.
- An unverified entry counts in place of a kept validator that is down. A quorum then runs if the entries are right, and returns with those validators if they are all wrong.
- The exceptions must fit the fault limit of both configurations.

Independent, model-run tests of the operator's tools and of the core found four checks that took a failed read for an answer.

| Gap | Fix | Test in `governance` |
| --- | --- | --- |
| After a failed synchronization the parent was unknown, so `submit` skipped every check, and its retries recorded the change. | It needs a quorum's confirmation of the parent, and retries that for `--retry-seconds`. | `submit_checks_a_change_although_it_starts_during_an_outage` |
| Without any status, no removal lowered the history's margin. | That check needs a quorum of participating validators. | `the_history_of_a_removal_is_not_checked_without_a_quorum` |
| A kept validator without peer links counted as running. | One that is recovering or has no quorum is down. | `a_validator_without_peers_does_not_count_as_running` |
| A validator of another chain counted if it denied its status. | Its public configuration hash must be known, or else its status must name this chain. | `a_new_validator_of_another_chain_does_not_count_although_it_denies_its_status` |

A test of the last fix found a regression. A client whose `genesis` is a checkpoint does not know the hash of the real genesis, so it refused a correct new validator that did not know the operator's key.
The hash now also counts if more than f validators name it in the changes before the checkpoint. `a_new_validator_counts_for_an_operator_who_joined_later_and_has_only_a_checkpoint` fails without that.

**Tests.** Those of the table fail without their fix. `governance::refuses_a_committee_without_a_running_quorum` fails against the binary of 642c637. `at_most_f_new_hosts_and_keys_may_be_unverified_even_while_a_validator_is_down` and
`activates_rules_version_2_once_every_validator_supports_it_or_is_an_exception` fail on the second fix.

**Cost.** During an outage, `submit` ends with an error instead of an outcome. A refusal takes 5 s, in which validators that are still starting are asked again. One change can give at most f validators a key or a host at which they do not answer yet.

**What remains.** A new port on the same host is not checked, but a mistyped one [no longer stops the rounds](bug-mistyped-peer-ports.md). A peer port that the operator cannot reach is not checked either.
A new validator that runs release 0.3 does not count: a second test showed that its closed connection looks like a dead forwarder.
