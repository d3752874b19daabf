# Promise check of release 0.3

The problem: after the [checks of 0.2](promise-check.md), admission got one route, streams and unverified votes, and old proofs became shards. This check was made
by an author of none of that code. It is the project's own, made by a model, and no outside audit. It is in progress.

## Findings

**1. A repaired proof was not verified again.** In `repair`, seed 61001, a validator showed a round 21 s after its deadline. The second verification (P4) had found a rewarded
proof damaged. The repair ended 1 s later, but the job ran again only after the next record.

**2. Fast clocks cost more than in 0.2. By design.** A submission now needs f + 1 witnesses. With f validators faulty and f + 1 clocks up to 1.9 s ahead, `clock-limit`, `clocks`
and `small-skew` missed 108 of 336, 24 of 336 and 24 of 384 on-time submissions, where 0.2 missed none. Each was refused explicitly. The assumptions in security.md still made the promise of 0.2.

**3. Both checkers were wrong about a late submission.** The built-in one expected a refusal 4 s after the deadline from a validator whose clock was 6 s behind. The independent
one expected the outcome `refused` from a bank that had crashed at a forged vote. Neither submission was recorded. 9704867 corrects both, and a second reader accepted it.
