# A change to validators that do not run stopped the ledger

**Found by** an independent, model-run test of disk faults and repairs.

**How it showed.** Two validators were added to four under keys that they did not have. The ledger stopped at the activation, and no change could undo it.

**Cause.** The commands contacted new validators only for `set_rules_version`.

**Fix.** If a change alters the set of validator keys, `submit` refuses it unless a quorum of the new set answers under its keys. `propose` and `inspect` report the same as "Not ready", because
new validators need not run yet. A kept key may answer at its old or new `api_url`. A new one must also run this chain and prove its key at its `peer_address`.
A failed connection there counts only if a quorum of the current peer ports can be reached from the same machine, because of firewalls.

The first fix only connected to the peer port, and an independent, model-run test stopped the ledger with two swapped addresses. The port now answers the ALPN entry `zkpot-key-probe` with its half of a handshake.

**Test.** `governance::refuses_a_committee_without_a_running_quorum` fails against the binary of 642c637.

**Cost.** A refusal takes 5 s, in which validators that are still starting are asked again. At most f keys can be replaced in place by one change, because the old process still holds the address.

**What remains.** The new address of a validator that keeps its key cannot be checked, because it listens there only after the change.
Nor can a peer port that the operator cannot reach. A new validator that runs release 0.3 does not count: a second test showed that its closed connection looks like a dead forwarder.
