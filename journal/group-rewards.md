# Limiting the rewards of a group

## Problem

In a trial of release 0.4.2, one model that was submitted for 100 of 201 banks took 76.8% of the pool. A processor holds thousands of keys, so this would become routine.
Detecting equal models cannot work: commitments are blinded, and one changed weight gives another model. The ledger can only be told which banks are affiliated.

The rule has to keep four properties: existing rules pay as before, no amount depends on an id, a time or a key, nobody gains by understating or withholding a model, and the sum never exceeds the pool.

## Options

The figures are for 100 affiliated banks that tie for the first rank among 201, with the default weights 21, 20, ..., 1.

| Option | The group's share | Why not |
| --- | --- | --- |
| No limit | 100% | |
| Cap the group's share of the pool, and leave the rest unallocated | the cap | The copies still fill all 21 paid positions, so the other banks earn nothing. |
| Cap the share, and redistribute the rest | the cap | A redistribution can push another group over its cap, so it needs a fixed point and repeated rounding. |
| Rank only a group's best m banks | 9.1% at m = 1, 26.0% at m = 3 | In a tie the id would choose who is paid. The other banks would lose their ranks, and with them the evidence that they took part. |
| **Limit the positions, keep the ranks** | the same | Chosen. |

## The rule

The ranks are those of the scores alone. Positions are then dealt tie by tie. A group with t banks in a tie and r positions left takes c = min(t, r) of them. The tie covers the sum C of those
counts, with the weight W. Each of the group's t banks gets pool × W × c / (total weight × C × t), rounded down once. Without a limit c = t, which is the old formula.
The numerator is below 2^64 × 2^48 × 2^16, so it fits 128 bits.

A group therefore earns what its best m banks would earn if the others had not submitted, and so does every other party. More copies, or more submissions of one bank, gain nothing.

Understating gains nothing either. If the group moves one of its c positions from a tie of C to the position below it, it loses (a - w)(1 - c/C), where a is the mean weight of the
first C - 1 positions and w that of the last. Weights never increase, so that is not negative. Property tests check both statements for random groups, ties and weights.

Rounding is the one exception. Each of t tied banks loses less than one minor unit, so a group could save up to t - 1 units by withholding copies: 10 of 90,910 in the example.
Giving the remainder to some of the banks would make an amount depend on an id.

## What else assumed that a rank is a position

- An audit of only the payments selected the ranks up to the number of weights. Under a limit, a paid bank can have any rank, so that audit would have skipped a forged proof that was paid.
  It now asks the reward rule which banks hold a position with a weight.
- Validators verify the likely winners a second time before the deadline. They would have spent that time on a group's unpaid copies, and verified the real winners only after the record.
  They now apply the limit as the submissions arrive, in logarithmic time for each.

## Where the group is kept

In the configuration, where only operators can change it. A bank's own declaration would be worthless, and a registrar's is too if the registrar is the processor. So operators can
give a registrar a group that overrides those of its banks. Affiliations that nobody declares remain unlimited.
