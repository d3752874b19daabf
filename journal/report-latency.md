# From the deadline to the report

## Problem

At full size the report took 2.27 s against a limit of 1.02, and 1.95 s against 0.99 [with processors](where-the-time-goes.md). The validators were three quarters idle. In that second run they closed 0.41 s after their limit,
needed 0.64 s from the seal to the notarization instead of 0.375, and 0.32 s from the decision to the report instead of 0.125.

## Method

`report-12000` has 12,000 banks with cheap proofs, four validators and round trips of 250 ms. All five processes shared three cores with AVX-512 and SHA extensions, on a busy machine.
`perf record` showed what the consensus and storage threads did in each 40 ms after the deadline:

| Work on the critical path, before | CPU time of one validator |
| --- | --- |
| The proposer computes the record, before its proposal leaves, because effects follow the input that caused them | about 35 ms |
| Each voter computes it when the proposal arrives | about 35 ms |
| After the decision it hashes every header again, builds a map of all entries and frees the round | about 20 ms |
| The writer encodes the record, copies it into the frame and indexes it. Page faults were half of that. | about 32 ms |

The largest single symbol was `memcmp`, from the maps of ids.

## Changes

Each row adds one change, and has three runs. The times are the median validator's, in ms; the last three phases have a resolution of 10 ms.
The runs were interleaved, but not in strict alternation. The last two rows also include other work on admission and catch-up.

| Change | Seal to notarization | Decision to stored | `Closed` to report | Last report after T, s |
| --- | --- | --- | --- | --- |
| Limit | 375 | 0 | 750 | 1.22 |
| Before | 440, 452, 456 | 40, 40, 60 | 867, 869, 917 | 1.41, 1.41, 1.45 |
| Compute the own manifest's record while idle | 381, 389, 390 | 40, 60, 60 | 807, 829, 837 | 1.32, 1.34, 1.34 |
| Compare ids by their first eight bytes | 378, 384, 391 | 30, 30, 70 | 809, 816, 843 | 1.31, 1.31, 1.33 |
| Reuse the ids, encode into the frame, and free the round when idle | 393, 394, 397 | 40, 40, 50 | 820, 827, 830 | 1.32, 1.32, 1.33 |
| Free the round only after its report | 380, 384, 386 | 20, 30, 30 | 801, 814, 824 | 1.30, 1.31, 1.31 |

Only the first change is clearly above the noise by itself. The second cut the time in `memcmp` from 58 to 10 ms for all four validators, and the third the writers' from 185 to 85 ms, in one profile each.

**The record is computed in the host's idle time,** through `Replica::handle_idle`, once the own manifest is durable. A timer would shift every simulated schedule, and another thread would need a copy of 12,000 headers
and one more state in the review of a proposal. If the manifests differ, the work is wasted and the record is computed as before.

**Wrong guess.** Freeing the round at the first idle moment gained nothing: it ran beside the record's write, and took the writer's core. Its 12 ms could also delay the handling of that write's completion.

## What remains

- **Witnesses, 0.25 s.** In the run with processors, six submissions of the last 160 ms were late at some validators. Their witnesses took one more round trip, so their certificates left at T + 0.47 to 0.50 s, and the validators closed at T + 0.65 s.
  The limit assumes no witnesses. Closing earlier would cost those banks their round.
- **The slowest validator of an exact quorum** paces each of the six steps. It stored the record 0.13 s after the median one.
- **Voting without a proposal** once all manifests are equal would save half a round trip. It was not built: a liar could split the first view, and the winner's delegate would no longer propose.
- **Announcing a round as stored** once its finality certificate is in the journal would take the record's write off the path. It was not built, because catch-up and rules R8 and R9 read that announcement as the record itself.
