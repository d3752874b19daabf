# A bank's total verification cost in a round

## Problem

A validator accepted 8 submissions from each bank, whatever they cost. With proof version 3, the costliest model within the default limit is estimated at 72 ms on one AVX2 core, if its proof is invalid.
12,000 banks could then cause 6,900 CPU-s, and four cores have 2,400 in a round of ten minutes.

## Options

All figures are calculated from that estimate.

| Option | 12,000 banks | Decision |
| --- | --- | --- |
| A lower limit on each proof, of 18 ms | 1,728 s | Rejected. It refuses models that 0.4.2 admits, such as 64 and 32 units on 500,000 rows. |
| Two submissions for everyone | 1,728 s | Rejected. An ordinary bank would lose six. |
| Accept until the accepted proofs exceed 72 ms | 1,728 s | Rejected. 16 units on 500,000 rows would get six submissions, and a model beyond the default limit only one. |
| A setting in the ledger | | Rejected. The limit is local to a validator, and no record depends on it. |
| **A weight of 1 for each 18 ms, at most 4, within the existing limit of 8** | 1,728 s | Kept. |

The weight is a function of the signed header, whose score counts the rows. So a validator needs no benchmark to apply it, a restart restores it from the stored headers, and the checkers compute it from what clients sent.
A false count of rows gains nothing, because the verifier compares it first. Only proofs of version 3 weigh more than 1, so validators of both releases agree while a ledger is upgraded.

A validator that has refused a transaction for its weight owes it no vote (rule S2), so it remembers the weight of each transaction that it has seen.

## Limits

- A consortium that raises `max_verification_cost` raises the total to twice its costliest model.
- A Byzantine bank can send different proofs to different validators, which then fetch the admitted ones. That can double its total.
- The total bounds a round, not a burst. [The queue](verification-batches.md#fairness) decides who waits in a burst.
- The exhaustive models have no limit per sender. The Python checker knows the weight only of small models, and assumes 4 for the others.
