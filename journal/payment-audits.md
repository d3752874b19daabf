# An audit of only the payments

## The problem

A month's audit at 12,000 banks reads 555 GB to 1.4 TB. By default nine in ten of those proofs decide no payment.

## Which proofs can affect a payment

A record is a function of its entries' headers. Call it *paid correctly* if removing all submissions with forged proofs would change no reward.

| Selection | Verdict |
| --- | --- |
| The submissions with a reward | Wrong. A tie whose shares are rounded down to 0 can pay a bank once a forged member is removed. And a forged score with other class counts can rank first without beating its constant classifier, which pushes every paid bank down. |
| The first k entries by rank | Wrong. A tie that reaches position k shares that weight among all its members. |
| Every submission of a paid bank | More than needed. If its best one is valid, that stays its best. If not, the audit fails anyway. |
| Each bank's best submission with a rank up to k | Sufficient for the round's rewards. If these are valid, every other bank's best score is lower, and a removal can only lower it further. The number of positions depends on the members, not on the submissions. |
| Those, and the best one that is delegated to each validator | Chosen. |

The proposer order follows the best score among each validator's banks, which can lie far below the paid positions. Validators earn nothing, but a proposer selects the manifests, and so whether a transaction without a receipt is recorded.
That is a small effect on the next round's payments, and it costs at most one proof for each validator. The delegations are those of the next round's configuration. With it, the audit confirms the balances and the proposer order in each header.

Registrations decide which models a holdout admits, and changes and releases decide the rules, so all of those are checked as before.

A test forges each of ten submissions in turn, with ties, equal submissions of one bank, and delegations. If the audit passes, the balances and the proposer order must equal those of the record without it.
It failed for each of three mutants: only the rewarded submissions, a rank below k, and no delegations.

## Keeping it apart from a full audit

- The client names the entries by index. A selection by the validator would put the reward rules into the API, and one request for each proof would exceed the quota of 100 a second.
- Its progress is stored under another key, because a full audit would otherwise resume after proofs that nobody had verified. It does not extend `audited_since_round`.
- An export needs no new format. A full audit recognizes that a round has exactly this selection, and is `incomplete`.
- **A mistake:** adding the scope to the marker of an interrupted export made those of earlier releases start again. The test of stored formats found it.

## Measurements

One round of `target-forests`: 12,000 proofs of version 3 on 500,000 rows of 30 columns, 70% of them forests. Two runs each on three cores with AVX-512, at 250 ms, including the rows and their tables.

| | Received | The auditor's CPU-s |
| --- | --- | --- |
| Full audit | 239 MB | 27.4, 29.6 |
| `--payments-only` | 58 MB | 15.2, 13.9 |

The time falls less than the bytes, because the rewarded proofs are verified on the slower second backend in both audits, and the tables are checked once in each. Ties erode the gain: on 64 rows, where they reward 68% of the banks, it is 30% of the bytes.

**The audit of 12,000 forests on 512 columns was not measured, and is not extrapolated here.** Such a proof took 3 CPU-s even for 16 trees on 256 rows, so 12,000 of them need at least 10 core-hours.
