# Checking admission by one route

## Problem

Rules version 3 joins two prototypes whose combination had been reviewed only on paper: no relaying, and certificates with f + 1 verdicts.
It also withdraws three guarantees, so the simulator's checks had to change without becoming weaker elsewhere.

## Decision

An exhaustive model covers every order of events, but for one transaction and restated rules. The simulator covers the production code of
validator and bank, but only the orders that its seeds draw. We use both. The simulator's scripted gateway client is gone; every correct bank runs `SubmissionMachine`.

| Check of 0.2 | Replaced by |
| --- | --- |
| A bank that crashes after sending is recorded. | A live or restarted bank is saved, and no quorum of manifests lacks its transaction. |
| One punctual validator is enough. | f + 1 are enough. Each vote needs an on-time arrival or a correct witness. |
| A refusal is final if the gateway was correct. | A refusal is final whatever f validators do. |
| A backlog may last half a round, and no bank causes a timeout. | Validators seal by T + S. Only a faulty bank causes a vote's timeout. |

## What the first 200,000 seeds showed

They took 64 core-minutes. None had a fork, a lost receipt, or a late, refused or invalid entry. 29 failed other checks:

| Seeds | Check | Cause | Change |
| --- | --- | --- | --- |
| 12 | A report follows the validator's own verdicts. | A clock jump of an hour starts a second recovery (R9), after which the round counts as missed (P2). | The new check excepts such hosts. |
| 5 | Progress after the faults | R9 waits for as long as the ledger lags, which exceeded the limit. | The limit starts after that wait. |
| 5 | Receipt, and its latency | Five processes sent one transaction at once, and a validator keeps four requests. | The displaced process must retry. |
| 4 | Prompt seal | A notice names no round, so one for the next round also delays `Closed`, as does one just before a vote expires. | The bound includes them. |
| 3 | Record within S and the views | See below. | A view's timer starts later. |

We first took the 12 for a defect in the retry of failed verifications, because each trace that we read had such failures. They only kept a proof unverified for long enough.

**View timeouts grow while a round settles.** A Byzantine validator sends `Closed` to all but one correct validator. The others seal at once, and nullify
view after view with its help, because no proposal is possible. When the last one seals at T + S, the timeout has doubled several times, and each
Byzantine proposer then costs that much: 4 s instead of 1 s in the three seeds, and at most `max_view_timeout`. We first put that growth into the check's bound. The timer now
runs only once a quorum of manifests is complete, and the check has its first bound again.

## Rule removals

Five of 56 mutants survived the first run, and each got a directed test. Two were parts of S1: their old tests relied on one punctual validator being enough.
The test of renewals passed without renewals, because S4 already waits for a slow validator that is not suspected. The others were R1, whose removal
only delays a round, and the early disclosure of witnesses (B2).
