# Direct admission with standby attempts

## Problem

In release 0.1 an attempt died with its gateway, so the client probed and hedged, and under a spike the hedges fed the overload.
`last-moment` lost 63 to 69 of 1,800 submissions, and `spike-12000` lost 2,960. At the drain timeout, validators also dropped on-time
submissions that they had not verified, and called them `late` or `no_quorum` (fault B1).

This entry covers the validators' side. [The protocol](../docs/protocol.md) has the rules.

## Options

A randomized model of one transaction came first. It omitted disk loss, the sender limit, queues and configuration changes.

| Design | Refused but recorded | Lost, although a quorum was on time |
| --- | --- | --- |
| The bank collects votes; validators relay nothing | 0 of 145,951 | 19,552 of 76,157 |
| The same, and validators relay at the deadline | 50,936 of 145,923 | 54 of 75,303 |
| **Each request is also a standby attempt** | 0 of 75,499 | 0 of 75,306 |

The core has one mechanism for three routes. A request asks either for a vote or for a receipt. Direct admission asks everyone for a
vote. The standby route asks one gateway for a receipt and f for a vote. A client of 0.1 asks one for a receipt, with a boot id instead of a token.

## Where the built protocol departs from the modelled one

| Modelled | Built | Why |
| --- | --- | --- |
| A poll repeats the signed attempt, and the bank compares boot ids | A poll is only the token; an unknown token gets `unknown` | No signature check per poll, and a restart cannot turn into a refusal. |
| 16 standbys collect votes until they end | A slot is freed after `request_timeout` at the latest | A bank at its limit on one validator, with f silent ones, leaves a standby with q − 1 votes for good. Sixteen of those blocked every other. |
| A4 counts the first sight of a transaction | Also its id in `Pending`, and a stored transaction | A standby that waits 2 s for its verdict or slot was late at every validator that the bank did not reach. |
| An attempt times out | It ends by a certificate, a lost quorum or sealing | The timer was a source of the false `no_quorum`. |
| Sealing waits while the own queue shrinks | Also for `seal_delay` after any progress | See the wrong guesses. |
| The announcement is an inventory | Its own control message, in chunks | An inventory travels on another connection, so `Closed` overtook it. |
| The core sends new messages only to new peers | The link drops what its version lacks | No promise needs `Pending` or `Announcement`, and no reconnect can race with the core. |

Deleted: the selection of q + 1 verifiers, the overdue-heartbeat hint and its four heartbeat slots, `verify_before_forwarding`, the last-second
forwarding margin, and the attempt timeout.

## Wrong guesses

The simulator found the first two within minutes of the first build.

- **"Once a quorum has answered, only faulty validators are awaited."** Faulty validators can decline at once, so f declines and q − 1
  fast votes ended the wait for the one slow validator that was needed (8 of 5,000 seeds). Now only a proven sender limit ends it.
- **"Only a validator's own backlog should extend the round."** If the slow validator is the only holder, its peers have no backlog. They
  sealed at the drain timeout while an admission arrived every 280 ms. The price of the fix: a Byzantine validator can postpone sealing
  for up to half a round, if colluding banks give it a new undemoted transaction every 2 s. That is about 75 banks for a 10-minute round.
- **"`Pending` should only stamp, because a false id would stall the round."** A review showed that the only holder's 3 s backlog then lost
  an on-time standby with no fault at all. Sealing now waits for it. A Byzantine validator can thus always cause the drain timeout, as it
  already could with any late bank's attempt.
- **Counting a standby that is accepted after T as backlog** let two transactions of one bank buy half a round.
- **Forwarding unverified standbys at the deadline** was considered instead of `Pending`. Within the slots it covers 16, and without
  them it is the overload that the slots prevent.

## Amplification

With 500 standbys at each of four validators, all from crashed banks, 755 attempts were forwarded instead of 2,000.

A fixed delay still feeds an overload: once the slowest of exactly q validators lags by `standby_delay`, the others forward to it. With 400
banks and a 2 s backlog on one of five live validators, 243 attempts were forwarded. The delay now includes the smoothed time from a
verdict to the bank's certificate, and none is. Banks can inflate that time to 2 s, which delays only standbys, and only before the deadline.

That was not enough. On 31 separate machines, `spike-12000` had a p99 of 9.6 s and lost 3, and the peer links took 0.4 to 0.6 of a core.
The slow step there was the bank's handshake with the 21st validator. Peers still answered within a round trip, so the 16 slots turned
over at full speed, up to 3,700 forwards a second in all by calculation, each with 20 copies of a proof. The wrong guess was that the
slowest validator paces the slots. Three changes followed:

| Change | Gain by itself, in the core's scenarios or by calculation |
| --- | --- |
| A slot is held for the whole `request_timeout`, except after the deadline once certificates have stopped | About 200 forwards a second instead of 3,700. With a 2 s backlog across the deadline, 400 live banks cause at most 80. |
| A standby goes without its transaction, unless the peer asks | About 200 bytes instead of 13 KB. A peer that lacks the transaction costs one more round trip. The core now needs each peer's wire version, which the peer sends. |
| A request after T gets its direct vote if a peer has named the transaction | A slow 21st handshake needs no forward. Such a voter may have sent `Closed`, so standbys that end after the deadline are all announced. |

The changed timing also showed that a bank with eight transactions could extend the round: each validator left a different one undemoted, and
counted its admission as progress. The cost of the slower slots: banks that trickle their certificates after the deadline delay sealing by up to
one `request_timeout` per 16 standbys.

## Signatures before the core

The checker verifies a batch's signatures at once into a cache, and then checks each event against that cache. A failed batch needs no
bisection, and the 30 forwarded copies of a certificate cost look-ups. A typed cache for each kind of certificate would have been
three caches, and would not have covered proposals.

Microseconds per submission (two requests, 23 signatures, a 13 KB proof) on one of 31 validators, in three runs. The machine was an AMD EPYC
with a load average of 38 on 32 cores, so the figures are noisy. The replica's time includes two signatures of its own and the test harness.
Command: `cargo test --release -p zkpot-consensus --test scenarios cost:: -- --ignored --nocapture`.

| Banks | Batch | Checker | Replica |
| --- | --- | --- | --- |
| 640 | 1 | 577, 406, 384 | 115, 69, 62 |
| 640 | 8 | 384, 242, 235 | 100, 58, 52 |
| 640 | 64 | 313, 222, 194 | 97, 68, 60 |
| 12,800 | 64 | 239, 203, 229 | 81, 67, 78 |

Moving the checks takes about 85% of this work off the consensus thread. Batching by itself saves 45 to 50% of the checks. The cost does not grow
with the round. Adding the header's signature to the batch later lowered the checker's time from 3.8 to between 3.0 and 3.3 times the replica's at
batches of 64, and changed nothing at 1 (three alternating runs; the absolute times were too noisy to compare). Fetched records and recovery answers are still checked on the consensus
thread, because their committee is known only after earlier records are applied.

## Refusals that stay final

Release 0.1 forgot a refusal after 16,384 others (fault A6). An unbounded set can be filled by anyone. A set per sender that fails
closed would lock a bank out after 64 retries during a partition. Changing the boot id when the set is emptied costs a client of the old
route one retry. A token needs no such memory, because only its bank can send it again.
