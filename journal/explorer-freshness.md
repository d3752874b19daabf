# Keeping the explorer's figures current

## Problem

A review of 0.1 found eight faults in the page (D1 to D8). Most had one of three causes.

| Cause | Faults | Change |
| --- | --- | --- |
| A panel was drawn only when an answer arrived. Nothing represented a request in flight, a failed one, or an outdated answer. | D2, D3, D4 | `Panel` knows its selection and the final round of its answer. A new selection clears it, a new round reloads it, and a failed read clears it and is retried. |
| Text was part of a scaled drawing with a fixed margin. | D1, D6 | Labels are HTML beside an SVG in percent coordinates. Narrow tables take two lines per row. |
| The explorer had its own copy of `receipt explain`, without the warning. | D4 | Both use `ReceiptReport`. The command had the checkpoint fault too. |

## Options

- **A timeout on the status request** would detect a paused process, but a correct status takes 8 s while one validator is silent,
  so the timeout must be longer. A request that asks no validator serves as a heartbeat instead: every 2 s, with a timeout of 4 s.
- **Clearing a panel for every request** is simpler, but the page would flicker and lose its scroll position in every round. Figures
  that name their own round stay until the next round's arrive.
- **Scrolling to the own row** hides the winners and fights the user's scrolling. The row is sticky instead.

These were chosen by reasoning; the alternatives were not built.

## Found on the way

- JavaScript's `toFixed` rounds an exact tie away from zero and Rust rounds it to even, so a recall of 1 in 16 was 6.3% on the page
  and 6.2% in `ledger show`.
- By reading, a cost above 2^53 is a JSON float, which `BigInt` refuses. The page would have said that the process did not answer.
- The page ignored a failed read of the latest round, such as a fork, an unconfirmed record and an expired holdout.
- By reading, the history cache could keep a record that only f validators had supplied. It now needs a confirmed latest round.

## Tests

The browser tests share one ledger of four TLS validators with 2 s rounds, which changes its metric and gets a rolling holdout while
the first tests run. They find their rounds in the records, so a missed deadline only costs time. The broken promise is real: the
validators sign a receipt, lose all their data, and start again from the genesis. Responses are substituted for 60 banks, the
metrics accuracy, F1 and MCC, the status warnings, and a pending receipt, which would otherwise race the deadline.

## 12,000 banks and slow validators

A trial with 12,000 banks and 7 validators found that the page learned everything from one status request, which waits up to 8 s for each validator.
With one validator paused, a round appeared after 11.6 s. Three that were paused for 6 s answered within that timeout, so they were shown as ready. The heartbeat carried every bank's name.

| Change | Result |
| --- | --- |
| The latest final round has its own request, every 0.5 s from a deadline until that round is final. | With one of four validators paused, four rounds appeared 0.30 to 0.34 s after their deadlines. |
| Availability has its own request: one message to each validator, with a timeout of 2 s. | Three paused validators were named after 2.1 s, in one trial. The poll interval can add 2 s. |
| The names are fetched once for each configuration. The full status is fetched after a change, or every 10 s. | The heartbeat has 326 bytes. The names have 145 KB. |
| The leaderboard has pages of 200 banks. | 12,000 entries appear in 1.7 s, which includes substituting them in the test. The first version drew all rows, and its browser test took 11.6 s. |

These are from Chromium and four validators on four shared cores, with 12,000 banks in the genesis. Two options were rejected without being built. A long poll for the next round would hold
one of the browser's six connections for each tab. A shorter timeout for the full status would change what `zkpot status` reports for a slow name server.

The timeline marks a round as late by the threshold of `status`, 3 s, so that the two agree. Its bars show medians, because liars can choose the other figures.
