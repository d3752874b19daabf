# Not waiting for a validator that can add nothing

## Problem

With ten lying validators, `lying-wan` was final 15.7 s after the deadline, when their fault ended. Release 0.2 took 2.9 s. Rule S4 waited for the `Closed`
of every unsuspected validator, so one that only sent heartbeats delayed every record by S, which is 60 s. The design allowed that, because a
correct validator with a backlog looks the same.

## Options

| Option | Result |
| --- | --- |
| Wait until T + S | The problem. |
| Judge the peer's progress, as 0.2 did | A Byzantine validator fakes progress, and the mechanism was just removed. |
| Seal on any q `Closed` | Renewed votes do keep a quorum from closing. But f liars and f late validators make a bank withdraw its one vote while f slow validators still have its request, and that submission is owed a receipt. The model finds this. |
| **Seal on q `Closed` of validators that have admitted all that was on time for them** | Chosen. It costs one bit in the announcement. |

A transaction is owed a receipt only if it is on time at f + 1 correct validators. Every quorum has one of them. If that one says that nothing which was on time lacks
its admission, its announced ids include the transaction. Faulty validators can lie about the bit, but are at most f of the quorum. If no such quorum exists, the old rule
applies unchanged, so the guarantee has the same conditions as before.

The seal still waits one `retry_interval` for the others. Without that wait the slowest ten validators would be stragglers in every round, and their views would be skipped.
Under rules version 2 the bit is never set, because a validator of release 0.2 relays what was on time only at itself.

Six of 20,000 seeds then failed a check that every on-time request gets its vote. Each transaction was on time at no more than f validators, whose votes could
not have become a certificate without faulty ones. The check now allows `sealed` for exactly those.

With real processes, `lying-wan` scaled to seven validators, two of which lie or stall, was final after 20.3 and 11.8 s in its two rounds before the change, and after at most 1.0 s
with it. That was one run each for new and for lasting connections, on one busy machine. One of those runs showed a gap in the history checker. It rejected `refused` after disclosed
witnesses, although f + 1 validators had found the proof invalid, which rule B4 allows. It now follows that rule.

That scaled run misled us. The full workload has a bank that exceeds its limit, and [still waited for the liars](latency-table.md#lying-wan-still-waits-for-the-liars).
[That is fixed](bug-over-limit-bank-holds-record.md).

## Bounds

| Cause of the delay | Release 0.2 | Before | Now |
| --- | --- | --- | --- |
| Ten proposers send only heartbeats | 2.1 s | S + 100 ms | 300 ms |
| Up to f verifiers are stuck | about 13 s | S | one `retry_interval` |
| Six of seven validators get only the certificate, and never a `Closed` | 3 s | S + 1 s | unchanged |
| Demoted proofs wait at every validator | about 13 s | S | unchanged |
| A bank withholds its certificate | one round trip | 5 s, or S if it renews | unchanged |

The third row needs a link that loses one kind of message for ever without a reconnect. In the last two, correct validators cannot tell the bank from a correct one that waits
for a slow quorum. One such bank also returns a Byzantine validator's power to delay that round until T + S.
