# Agreement

## Problem

The validators must decide one record per round. Proven scores set the order of proposers, so that order is public, and
the first 10 proposers can fail together. The target for that case is 1.5 s from the deadline to the report.

## Engine

| Option | Proposer order from the application | 10 dead proposers | Lost disk |
| --- | --- | --- | --- |
| Malachite (Tendermint) | yes | 85 s with default timeouts (calculated); 20 vote exchanges at best | left to the host |
| commonware Simplex | needs a new engine per round | about one timeout and 10 vote exchanges | no protection found |
| AlephBFT | no | no proposer timeouts | refuses to start |
| hotstuff_rs | no | not examined | not examined |
| **Our own single-decision Simplex** | yes | one detection time and one vote exchange | adopts its old ballots from peers |

These engines were read, not run. None met all three needs, and none would have supplied admission, sealing or recovery, which are most
of the code. `Agreement` has about 170 lines and no signatures, time or records, so a model checker runs the very code that ships.

## Dead proposers

In Simplex a `Nullify` conflicts only with a `Finalize` of the same view. So a validator may nullify views that it has not
entered yet, and skip a whole run of suspected proposers in one exchange.

Deadline to report with 31 validators and the first 10 proposers frozen. The times are virtual: the cluster in
`crates/zkpot-consensus/tests/scenarios` has constant link delay, 2 ms per write and no CPU time. Each row was a temporary patch.

| Rule | Long dead, 2 ms round trip | Frozen at the deadline, 2 ms | Long dead, 80 ms | Frozen at the deadline, 80 ms |
| --- | --- | --- | --- | --- |
| a timeout per view | 10,204 ms | 10,204 ms | 17,028 ms | 17,028 ms |
| skip a suspected proposer, one view at a time | 44 ms | 798 ms | 628 ms | 1,538 ms |
| **skip the whole run** | 17 ms | 771 ms | 250 ms | 1,160 ms |

What remains is the failure detector's 750 ms. Shortening it needs more heartbeats, and an idle validator has a budget of 2% of a core.

The same rule decides how fast an outage is made up. For 1,008 empty rounds, a week, with one of 4 validators dead:

| Rule | 2 ms round trip | 250 ms |
| --- | --- | --- |
| a timeout per view | 266 s | 1,172 s |
| **skip suspected proposers** | 9.8 s | 416 s |

That is 1.65 round trips per round, because round r + 1 is closed and sealed while round r is being decided. Deciding many
rounds in one instance would be faster, but needs a second kind of finality certificate in every client. It was not built.

## Smaller decisions

- **Timeouts double every f + 1 views, not every view.** Ten proposers that withhold their proposals would otherwise cost
  the sum of ten doublings. Only f + 1 failures in a row are evidence that the timeout is too short.
- **A proposer that has not sent `Closed` within the seal delay is skipped like a suspected one.** Ten proposers that sent only heartbeats cost
  12.8 s on real processes: the seal delay and ten view timeouts. They now cost the seal delay alone, under 2.1 s (virtual). Proposers that take
  part in everything but withhold their proposals still cost a timeout each.
- **Timeouts follow the disk as well as the network.** They first adapted to the round trip alone. With 600 ms per write on all 31
  validators, every view then timed out until the first doubling, and a round took 16.8 s (virtual). Counting the validator's own write
  latency brought that to 3.0 s, the five writes of the path.
- **A notarized record is proposed again by hash, and only after 200 ms.** In Simplex the next view starts at the notarization. Its
  proposer would start a second vote that competes for the disk with the `Finalize` that is about to end the round.
- **A `Finalize` is dropped unless its notarization is held.** The first design attached the notarization to it. The certificate is
  forwarded anyway just before, on the same connection, so dropping gives the same invariant with half the bytes.
- **Content travels apart from votes.** A record is determined by its id set. A validator that holds a certificate without the content
  first tries its own manifest, which is usually the same set, and then the sets that peers offer.
- **The reported round is stored before it is shown.** That adds a write to the path. Without it, a restarted validator could show
  fewer rounds than before until a quorum's heartbeats arrived.
- **No timers.** Each condition that depends on time asks the clock whether its moment has come, and thereby requests a wake-up. After each
  input all conditions are evaluated again, so no timer can be forgotten or stale. This costs time in proportion to the
  validators, never the transactions: an idle state machine uses 0.03% of a core with 31 validators and 0.08% with 100.
