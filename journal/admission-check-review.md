# Are the checks as strict after the new admission?

The new admission withdraws three guarantees: for a crashed bank, for one punctual clock, and for a backlog of half a round. Only their checks were to be replaced.
A model that wrote none of the admission code compared the checks with those of release 0.2. It is no outside audit.

It read the changes to the history checker, to the simulator's obligations, outcomes and scenario generator, to the workloads and CI scripts, and to most edited tests.
The rewritten admission and deadline tests were matched with the deleted ones by name, and the simulator's transaction monitor by its violations and comments. The
mutants and the adversary's code were not reviewed.

## Replaced, as planned

| Guarantee | Now checked |
| --- | --- |
| A crashed bank is recorded | A restarted bank gets its receipt: in the history checker, in the simulator, and with a real agent. |
| One punctual clock suffices | f + 1 suffice. The checker moves the deadline by exactly the error of clock number f + 1. |
| A backlog may last half a round | Nothing is lost within S, and no record waits longer than S plus the faulty validators' views. |

Two checks became stricter. A late or refused transaction must now be absent whatever f validators do, where a Byzantine gateway had an exemption and 4 s of grace. The
simulator's bound on a receipt no longer allows for a poll. The seed counts in CI and the existing workloads' faults are unchanged.

## Weaker, as a consequence of the fixed bound

The third guarantee was worded as if S only shortened a wait. It also lengthens several, because nothing judges progress any more. No test can restore these without restoring
that mechanism, so the changelog now states it.

| Cause of the delay | Bound in 0.2 | Now |
| --- | --- | --- |
| Ten proposers send only heartbeats | 2.1 s | S + 100 ms |
| Two validators miss each other's `Closed`, but not the heartbeats | 3 s | S + 1 s |
| A few banks queue demoted proofs, or a verifier is stuck | about 13 s | S |
| A bank withholds its certificate | one round trip | 5 s, or S if it renews its votes |

The claim that no test could restore these was wrong for the first row, which now has a bound of 300 ms, and for up to f stuck verifiers:
see [exhaustive announcements](exhaustive-announcements.md).

## Weaker for other reasons

- `a_week_of_missed_rounds` keeps its 600 s, but its three of four validators now need the operators' confirmation. That comes from the fix for restored snapshots, which
  such disks cannot be told from. A node test shows that a restart of all validators needs none.
- A bank that reached one validator was owed a receipt, and now must reach a quorum. The changelog lists this as an upgrade step.
- The workload `hot-gateway` is gone with the gateways. It was also a sustained 160 submissions a second while ten validators paused.

## Restored

Two tests of the submission limit had no successor. They are back in the new form: invalid proofs use up the limit without delaying the round, and a bank over its limit is
told so while only a quorum is up. One case differs. If a single validator of an exact quorum reports the limit, the bank retries until the deadline and reports `no_quorum`,
where 0.2 reported `submission_limit`. That refusal may be false, and the outcome is `refused` either way.

## A second review, of later changes

Another model read these changes, and ran nothing for them. It is no outside audit either.

| Change | Verdict |
| --- | --- |
| The simulator allows `sealed` for a transaction that was on time at no more than f ready hosts. | Within the withdrawn guarantee for one punctual clock. The bound for a record became stricter again. |
| Deadline tests add a vote without an admission, and the test of a nullified view injects a manifest. | As strict. The set-up restores the wait that each measures, and the assertions are unchanged. |
| The history checker accepts a vote just before a split is detected. | It needs a prompt refusal from another validator and no record. At first it did not bound when the call ends; that must now be within 5 s of the deadline. |
| `check_history.py` skips crashed banks, and moves the deadline if fewer than f + 1 clocks are right. | Withdrawn guarantees. It moves by the largest error, where the built-in checker takes that of clock number f + 1. |
| `check_history.py` excuses a late call without a refusal if any contacted validator was stopped or Byzantine, and allows 4 s if any had a clock fault. | **Weaker.** That was one gateway, and is now any validator, so under most faults it checks only that a late transaction is absent. |

**Exhaustive announcements.** No order of events was found that loses an on-time transaction with f Byzantine validators. Every quorum contains one of the f + 1 correct
validators at which it was on time. That one is exhaustive only after it has read its on-time requests, also counts those that it refused as overloaded, and counts for the sealer
only once its announced admissions are held. A restarted validator is not exhaustive for a round that it had sealed. Acks still depend only on the manifest, so a receipt is unaffected.
The later start of the view timer costs at most S, because all q correct validators seal by then.
