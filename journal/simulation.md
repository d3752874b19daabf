# Deterministic simulation

## Problem

A fork or a lost receipt needs several rare events at once, and tests on real processes run a few schedules a minute. The
protocol was designed on a throw-away model, so nothing showed that the production code follows it.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| What runs | the whole node under a simulated runtime; the state machines alone | The state machines. A seed costs about 15 ms of CPU at 4 to 7 validators and 1.3 s at 31. The node is tested on real processes. |
| Signatures | Ed25519; a stand-in | The digest followed by the key. The adversary is code that we write, so it need not be kept from forging. |
| Byzantine validators | a mock per behavior; twins only; production replicas under one adversary | The last, with twins as one behavior. Twins never produce an invalid message, and mocks never look plausible for long. |
| When a promise counts | when a client holds a receipt; when the signatures would suffice | The second. It needs no lucky schedule in which the adversary also assembles the certificate. |
| Removing a rule | a switch in production code; a patch | A patch, so that no shipped binary can lack the rule. CI checks only that the patches apply, because each needs a build. |

The other options were not built, so they have no numbers.

## What it found

1. **A validator became its own peer** (3 of 24,000 seeds). On a restart it sent itself its journal's state, and one of those messages
   was charged to the rate limit of its sender, which created a peer entry. That entry was suspected forever, so the validator
   miscounted quorums, and in one seed walked through 2^32 views looking for an unsuspected proposer. That seed hung the campaign without
   output, which is why a watchdog on real time now names the seed.
2. **A backoff outlasted the congestion that caused it** (1 of 480,000 seeds). The backoff multiplied the measured round trip too, so one
   request at a 2 s round trip could be followed by 131 s of silence. With exactly a quorum up, the ledger stalled for over 80 s on a
   healthy network. Now only the constant part doubles. The 1,200,000 seeds before, without lasting faults, had not shown it.
3. **Validators nullified every view at the speed of the network** (1 of 1,030,200 seeds, in the release campaign). Only `Closed` and a few other kinds
   were lost, so each validator took all others for stragglers and skipped their views: 3,250 views in 2 s, each with a stored certificate. The guard that limits
   skipping to f proposers counted suspected validators, but not stragglers. Now it counts both.

No seed has shown a fork, a lost receipt or a wrongly recorded transaction in unpatched code.

Three failures were the simulator's own. It demanded a durable record s - 2 before `Closed`, which promises nothing about a disk. It took a timer
that was due in the same millisecond as a resume for a busy loop. And it owed a receipt for holdout rows before it had told the replica of them.

## A clean campaign proves little until the mutants fail

The first campaign of 1,200,000 seeds found no bug in the protocol. The mutants then showed what it could not have found.

| Weakness | Evidence | Change |
| --- | --- | --- |
| All manifests were nearly always equal, so any decision was the same decision | two records notarized in 41 of 18,407 rounds | admissions that one manifest lists, and lost ballots of selected kinds: 10,902 in 366,627 rounds |
| A censoring proposal rarely reached a quorum | a voter that accepts a single manifest passed 2,000 seeds and every directed test | the adversary also sends one empty proposal to all |
| A test named after a rule did not exercise it | the test of mixed views passed without the rule | it asserts that the forged certificate was sent |
| A mutant "failed" because a coverage counter stayed zero | the boot id check | the script skips the coverage test |
| Progress was checked only after the faults had stopped | review | a healthy quorum must also progress while the faults of the others last |

Five mutants still pass the first 2,000 seeds, and fail only directed scenarios: the boot id, the `Closed` certificate, `Finalize` without its
notarization, the resend after a reconnect and the relay. Four of them are liveness rules that mostly matter when
exactly a quorum is up. A new bug of that kind is what the random seeds are most likely to miss.

## Model check

| Model | 2 views | 3 views |
| --- | --- | --- |
| validators keep their certificates | 2,068,561 states | did not end in 2 minutes |
| each step starts from the own ballots and any set of certificates | 19,940 states | 3,655,798 states |

The second model allows more behavior in a hundredth of the states, because it does not remember which certificates have arrived. It is
not live, so liveness is checked on the first. A property of the first shows that a validator's state is a function of its ballots and
certificates, which the second relies on.

## Repeat on the release code

After the speed work and the safety review, commit f131148 ran 1,020,000 new seeds at 4 to 7 validators and 10,200 at 31, from seed
2,000,000, with no violation and no stall. All 24 rule removals were detected again. Later commits changed only comments in the consensus crate.

Commit `0674a16` then ran as many new seeds, and one of them found the third bug above. After the fix, `546e201` ran the same 1,020,000 seeds at 4 to 7
validators and 9,350 of those at 31 without a failure; one machine was stopped before it had finished the rest. The 24 rule removals were last
detected at `fc3778c`, before that fix.
