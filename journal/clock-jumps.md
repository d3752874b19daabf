# Clock jumps

## Problem

In release 0.1, two of four clocks ran an hour ahead for 0.5 s. The ledger went from round 2 to 74, and every later submission was
`late` (fault A8). One shared time server can do that. There were two causes:

- A validator believed its wall clock at once, and an empty round takes milliseconds.
- It also treated the deadline as passed when f + 1 peers had sent `Closed`, so f + 1 wrong clocks carried the others along.

The aim: up to f wrong clocks close nothing early. A jump that lasts under 5 s on any number, or a lasting one on fewer than a quorum,
closes at most one round early.

## Options

| Option | Result |
| --- | --- |
| Limit the rate of rounds by the monotonic clock | Rejected by reasoning. It also slows the catch-up after an outage, and a lasting jump still runs ahead. |
| Follow f + 1 `Closed` only once the round has opened on the own clock | Rejected by reasoning. With f + 1 lasting wrong clocks, every round closes as it opens. |
| Count a `Closed` only if it first arrives after T − `max_clock_skew` | Built first, and broken in review. With f Byzantine `Closed` and one correct clock 1.5 s fast, all 21 refused a submission at T − 1 s. |
| **Never follow f + 1 `Closed` (S1)** | Kept. With 4 of 7 clocks an hour ahead, three rounds became final within 0.3 s after their deadlines and none before. |
| Delay only forward steps | Rejected by reasoning. The end of a short backward jump is a forward step, so that jump would last 5 s longer. |
| **Adopt a step in either direction after 5 s (W1)** | Kept. A jump of an hour for 4.9 s on one to four of four validators closes nothing, and a submission during it is saved. |
| **Distrust the clock for 5 s after a start (W2)** | Kept. A process that starts during a jump has no earlier reading. Storing one would not help, because an outage looks the same. |

Each kept rule covers a case that the others do not; `tests/scenarios/clocks.rs` has one test for each. With real processes, the
workload that showed the fault saved 96 of 96 submissions.

## Wrong guesses

- The first S1 counted timely `Closed` when they arrived. The four wrong validators counted each other's, and after their clocks were
  corrected they still refused the next round as `late`.
- The first W2 compared the clock with the deadline after each round's own. The simulator broke it in 2 of 30,000 seeds: after a
  start during a jump of one to two rounds, the first open round stayed open and the second closed before it began.
- The second W2 limited only the own clock. In another seed a process that started during a jump took the early `Closed` of q − 1 wrong
  clocks for timely, and two rounds closed. A new process now closes one round per round duration.

## Costs

- A corrected clock takes 5 s to take effect, and so does the clock of a resumed virtual machine.
- If a restart restores the quorum after an outage of more than a round, finalization resumes 5 s later.
- A slow clock, on a validator that the quorum needs, delays the round by its error. That cannot be told apart
  from the others being fast.
- A validator whose clock stayed ahead has signed `Closed` for both open rounds. Its peers do not wait for it in those two.
