# Simulating direct admission, overload and clock jumps

## Problem

Direct admission was designed on a model of one transaction, without disk loss, sender limits, backlogs beyond 4 s or configuration changes. The
simulator ran neither the client nor a queue of proofs, and let a majority of clocks close any round. So a million passing seeds had missed two
faults of release 0.1: a backlog lost on-time submissions (B1), and a short clock jump closed an hour of rounds (A8).

The monitors for both were written first and run on the consensus core of 0.1. Of 5,000 seeds, 290 failed with `ClosedEarly` and 91 with `ReceiptDenied`.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| The bank | a model of the client; the production state machine | The production one. Five of the faults below were in it. A faulty bank is that machine with its requests dropped or delayed. |
| Overload | thousands of proofs of 1 ms; tens of proofs of up to 3 s | The second, in one seed of 16. It exaggerates the gaps between verdicts, which is how the limits of S6 showed. |
| A lost transaction | absent from the record; absent from some quorum of manifests | The second, as for receipts: it needs no adversary that also gets to propose. |
| Speed | fewer seeds; a profile-guided build with LTO | Neither: CI keeps its seeds, and takes about half as long again. That build took 19.0 and 19.8 CPU-s for 1,000 seeds, against 19.9 and 21.1 without. Why it gained so little was not examined. |

A seed costs about 20 ms of CPU at 4 to 7 validators (0.1: 12 to 14 ms) and 1.9 s at 31 (1.5 s), on a loaded machine. No function of the core has over 3% of the profile.

## What it found

No seed showed a fork or a lost receipt.

| Fault | Seeds | Fix |
| --- | --- | --- |
| A process that started during a jump of one to two rounds closed the second open round | 2 of 30,000 | W2 |
| Such a process took the early `Closed` of q - 1 wrong clocks for timely | 1 of 155,000 | W2 also limits closing by f + 1 |
| Declines of faulty validators counted as a quorum's answer, so nobody waited for the slow correct one | 8 of 5,000 | only a proven sender limit ends the wait |
| A verifier failure on an admitted proof was never retried, and backfill stopped | 100 of 5,000 | it is queued again |
| The peers of a single slow gateway sealed at the drain timeout while its admissions still arrived | directed test | S6 follows any progress |
| A gateway with a slow clock forwarded a demoted attempt after its peers had closed | 1 of 80,000 | it forwards from T - `max_clock_skew` |
| Proofs that a final round had refused delayed a receipt of the next round by 25 s | directed test | they are deferred |
| A late sender whose key was also a validator's counted as that peer's claim | 2 of 12,000 | the caller states the role |
| Client: a retry 10 ms before T met f + 1 fast clocks, and an on-time submission ended `late` | 4 of 5,000 | only an early first attempt shows a slow clock |
| Client: the standby route probed only f + 1 validators, and replaced them after the deadline | 7 of 20,000 | it probes all |
| Client: after half a round of backlog it waited as long again for the record, and ended `unknown` | directed test | at most one poll interval |
| Client: one liar's transient code, or its claim to its peers, replaced `late` | 15 of 60,000; 6 of 341,000 | after the deadline another reason needs f + 1 validators, and is never `overloaded` |
| Client: without retries, a sender whose only holder answered `unknown` never read the record | 2 of 20,000 | it reads it half a round after T in any case |

Reading the design had shown more, which never reached the code: 16 standbys that cannot end block all others; a standby that is forwarded after
T + 2 s is late at every validator that the bank did not reach (hence A12); and the announcement needs the connection of `Closed`.

## Where the monitor asked for more than the protocol gives

Each of these failed a seed, and is now a stated limit instead of a fix.

- **A validator sees a peer's backlog shrink only through admissions.** A slow validator that spends a whole drain timeout on proofs whose admissions
  are hidden or already known looks like a silent Byzantine one. To wait regardless would let any such validator hold every round for half its
  length. With real proofs such a pause takes thousands of them.
- **A link of the oldest wire version carries no `Pending`.** A standby of a minority then has 2 s.
- **More than 16 withheld certificates wait for timers**, because A3 limits forwarding while certificates still arrive. That limit protects a cluster under overload.
- **A validator that votes on a peer's claim after its own `Closed` promises nothing**, since a quorum's member may have sealed.
- **A request that arrives during an ignored clock jump is dated by the clock's next setting**, if that precedes its turn in the queue.
- **A validator votes for a late transaction that a quorum of slow and Byzantine validators has already admitted**, because it has fetched and stored it.

## Where the monitor asked for too little

A review of the code found two losses that the seeds had excused. The monitor owed a receipt only inside the round on every healthy clock, so it
missed that f Byzantine `Closed` and one fast clock made all validators refuse an on-time bank. And it had copied from the code that a minority's standby is
awaited only for `seal_delay`. Both rules were changed, and both excuses are gone.

## Weak tests that the mutants showed

| Mutant | Why it passed | Change |
| --- | --- | --- |
| no token | a replay at a running gateway acts as a poll | the gateway restarts first |
| a refused request is no first sight | `Pending` gives the same stamp | links of the oldest wire version |
| no wait for announced admissions | 200 random attacks never made the deciding proposal | a scripted attack |
| no announcement | it "failed" only an assertion on a message counter | that assertion is gone; the same scripted attack |
| stuck standbys keep their slots | `Idle` validators could not recover, so they had always been suspected, also in 0.1 | they now stay unsuspected, and the slots fill before the honest verdict |

The regression test for endless nullification named a seed, which means nothing once the generator changes. It is now a directed scenario with a mutant.

## Campaign

The campaign ran `run` at commit `e24a6e9`, from seed 0, on six 8-core Zen 5 virtual machines, and found no violation and no stall.

| Count | 4 to 7 validators | 31 validators |
| --- | --- | --- |
| seeds | 1,020,000 | 1,800 |
| rounds finalized | 4,674,968 | 7,890 |
| of them, after view 0 | 1,198,499 | 2,798 |
| pairs of different records notarized in one round | 89,567 | 430 |
| submissions that the client saved | 4,749,280 | 9,196 |
| transactions checked under the guarantee's first condition | 800,988 | 1,349 |
| and under its second | 215,295 | 414 |
| certificates withheld | 438,412 | 1,275 |
| validator crashes | 4,645,194 | 92,205 |
| disks wiped or rolled back | 568,729 | 11,842 |
| configuration changes applied | 252,388 | 460 |
| core-hours | 7.4 | 1.0 |

After a week without a quorum, 31 validators report the 1,008 missed rounds in under 600 s of simulated time, at a 100 ms round trip and with
writes of up to 5 ms (`.ci/checks/model-check.sh`). That test pauses the surviving validators after the first half hour of the outage; its
counterpart with 4 validators runs them for the whole week.

All 47 rule removals were detected. The 2,004 fixed seeds miss 15 of them: `c3-justification` needs the model check, and the others a directed scenario.

With [arrival stamps](arrival-stamps.md), 1,008,000 seeds at 4 to 7 validators and 1,500 at 31 had five failures at `1733c04`. After the client's fixes,
the same seeds passed at `5de1b0e`.
