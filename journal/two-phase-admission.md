# Two-phase admission

## Problem

Two promises pull in opposite directions. A submission with a receipt must be in the record even if 10 validators
fail, and a late or refused one must not be. The wait for the receipt is also the product's headline figure, so its
path may contain no leader, no timer and as little else as possible.

## How many phases

| Option | Receipt path | Result |
| --- | --- | --- |
| Order each submission through consensus | a leader and its timeouts | Mysticeti with 31 processes on 32 cores and no proofs to verify: p99 of 87 to 109 ms without faults, 11 s with 10 paused, and nothing committed in three of the six runs with faults |
| One phase; record whatever any validator lists | 1 round trip | In a randomized model with n = 4, one Byzantine validator added a late submission, and a submission refused on the minority side was paid after the heal |
| One phase; record what f + 1 validators list | 1 round trip | The same model lost a saved submission: a quorum of manifests may contain only one correct signer of the receipt |
| **Two phases: votes, then acks of the certificate** | 2 round trips | One listing is enough, because the certificate proves that the listing is legitimate |

The second round trip is the price of keeping both promises. A test pins the path to exactly two round trips, one
verification and two writes.

## Choices within the two phases

Times marked *virtual* come from the cluster in `crates/zkpot-consensus/tests/scenarios`, which runs the production
state machine with constant link delay, 2 ms per write and 5 ms per verification. They count protocol steps and contain no CPU time.
Each alternative was a temporary patch of one rule.

**Forward while verifying.** The first design had the gateway verify a proof before forwarding it, which puts two
verifications in sequence on every receipt. Forwarding at once leaves one. Its cost is that an invalid proof is
verified n times instead of once. Demotion bounds that: after an invalid proof, or from a bank's third transaction in a round, the
gateway verifies first. A bank can thus waste at most two verifications per validator at full priority in a round.
`verify_before_forwarding` restores the first design.

This changed who is blamed. The first design also demoted a *gateway* that forwarded an invalid proof, and needed an
"unverified" flag for attempts near the deadline. Now a correct gateway forwards invalid proofs routinely, so only the bank,
whose signature covers the proof's hash, is charged. The flag is gone.

**`Decline`.** The first design had no negative vote. But validators count a bank's limit separately, so a bank can
exhaust it at some validators and then submit through another. That attempt never reaches a quorum, and the gateway's
`Closed` waits for it. With `Decline` the gateway refuses as soon as no quorum is left.

| One such attempt 1 ms before the deadline, 80 ms round trip | Deadline to report (virtual) |
| --- | --- |
| no `Decline` | 2,570 ms |
| `Decline` | 329 ms |

**A grace period before `no_quorum`.** The obvious rule is to refuse as soon as fewer than q validators are unsuspected.
With 10 validators down exactly q are left, so a 750 ms stall of any one would make *every* gateway refuse, and clients
give up after f + 1 refusals. So the status shows a lost quorum at once, which steers new clients away, but attempts are
refused only after 2 s more. A test then found the same failure after a restart: peers whose first heartbeat was a
moment behind their recovery answer had been "suspected" since the start. The grace period now restarts when recovery ends.

**No signature in an admission.** The first design sent the signed header with the certificate. A receiver then has to
verify that signature, or it stores and serves bytes that others reject. The certificate already proves that f + 1 correct
validators checked it, so the admission carries the bare header and saves a verification per validator and transaction.

The first version went further and stored only the proof. That was a mistake: an audit could then show that a quorum had vouched for an
entry, but not that the bank had signed it. Validators now store, serve and backfill the whole transaction, of all three kinds.

**No proofs for suspected peers.** Sending to 10 dead peers is a third of a gateway's egress, and a paused peer would
wake up to a backlog of stale attempts. They are skipped, and unanswered attempts are sent when the suspicion ends.

**Arrival time is the replica's time.** Stamping only client requests was not enough: behind a backlog, the deadline timer
could close the round before an on-time request left the queue. The replica now takes each event's arrival as the current
time, and timeouts fire only when the queue is empty. A backlog then delays the deadline and the failure detector equally.

## Cost

CPU time of the state machine per transaction and validator, with real Ed25519 signatures, without proof verification, on
a loaded machine. Verifying the certificate is most of it.

| Validators | Transactions in the round | CPU per transaction |
| --- | --- | --- |
| 4 | 12,000 | 0.24 to 0.25 ms in each quarter of the round, so it does not grow with the round |
| 31 | 600 | 0.61 to 0.76 ms |
| 100 | 40 | 1.5 to 2.5 ms |
