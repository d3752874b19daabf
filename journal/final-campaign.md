# The simulator campaign of release 0.3

CI runs seeds 0 to 49,999, and the earlier campaigns ended at 200,000. The first pass over a million had ten failing seeds, none with a fork, a lost receipt, or a late,
refused or invalid entry. Each was traced. Four were defects of the product, and each of those has a directed test that fails without its fix.

| Seed, validators | What happened | Fix |
| --- | --- | --- |
| 597799, 7 | **An on-time submission was lost.** Two processes of a bank sent the same transaction. A validator kept one open vote per transaction, so the second process's withdrawal let it close before the first had shown its witnesses. | It keeps one open vote per attempt. |
| 337688, 4 | An on-time request was refused as `overloaded` after the deadline, and the bank gave up. Rule A1 would have accepted a repetition. | The bank repeats it. |
| 240541, 5 | Validators started during a clock jump, which recurred before the right time had lasted 5 s. They then trusted the jump, and closed two rounds early. | Rule W2 waits for 5 s without a jump, not for 5 s after the start. |
| 548099, 7 | The views of two correct proposers with slow clocks were skipped. That doubled the timeout of a Byzantine proposer's view, and the record was 88 ms over its bound. | Only views that time out count. Our first fix [lost that count at a restart](view-timeout-restarts.md), which no seed showed but a review did. |

In the other six the monitor expected more than the rules promise:

| Seeds | The monitor's error | It now allows |
| --- | --- | --- |
| 103705, 332777, 974233 | It dated a request by the clock at its arrival, although the clock was set back by over 2 s while the request waited. | The date by the corrected clock. |
| 435856 | It expected a refusal for a bank whose outdated committee had no reachable member. | `unreachable`, for such a bank only. |
| 752134 | It expected a refusal for a late second process that had shown witnesses, while a backlog delayed the record. Rule B4 forbids one. | `unknown`, until the backlog ends. |
| 963648 | It allowed one verification before a receipt. Another process had started one before the holdout's release, which had to be repeated. | Two, for a second process in a holdout's first round. |

A second reader reviewed each change to the monitor, and narrowed the second. At `8989d86`, seeds 0 to 999,999 with 4 to 7 validators and 1,000 seeds with 31 all pass.
The defects were found at a rate of about one in 250,000 seeds, so a longer campaign may well find more.

## Rule removals

Two patches applied only with fuzz, and one of them then changed the wrong function and did not compile. CI's dry run had accepted both. Patches now apply without fuzz.
At `64212c9`, all 74 removals are detected.
