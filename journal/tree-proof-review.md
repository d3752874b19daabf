# Review of the forest proof and of the networks' new inputs

This is a model's review, not an outside audit. The reviewer wrote none of the reviewed code.

**Verdict.** No forgery and no leak of a model was found. Three findings concern cost, and two concern tests.

## The specification

The Python verifier was extended to forests from `docs/tree-proof.md` and `docs/proof.md`, before any of the Rust forest
code or the prototype was read. It accepted the stored vector on its first run, so the specification had no error that
matters to a verifier. It writes `Lambda` out entry by entry, whereas the Rust verifier uses tensor products, so the two
do not share a derivation.

The specification lacked the verification cost, which decides admission. It also did not say that a margin out of range has no proof,
that a forest reads no fractions, or what the ratio of slots to leaves reveals. It now does.

Beyond the vectors of the CI check, once:

- Python accepted four more shapes, among them `S = 256, D = 64`, where the hidden messages determine `c`.
- All 1,088 size classes were tried on six benchmarks, of 1 to 2^20 rows and 1 to 512 columns, with a proof of zero bytes and a
  matching commitment. The Rust verifier rejected all 6,528 without a panic, and the two verifiers agree on every length.

## Attacks on the forest proof

| Attempt | Why it fails |
| --- | --- |
| Read the row index, the label or another row | `margin(i)` reaches the benchmark only through the histogram of codes, with the weight `eq(r_i, i)`. Labels weigh only the sign lane. |
| Let the model read the margins, which follow the benchmark | Each form selects its arrays with every address bit, and the top variable separates model and margins. |
| Give one commitment another function on a larger benchmark | `m` depends only on the shape. Columns from `2^m` have no weight, and every `c` uses a prefix of the same generators. |
| Digits of 2 and 3 in bits, levels and paths; a feature index from `F` | They change the function, but before the benchmark. `accept` and `eq(Feature, f)` stay multilinear in `(x, f)`, and the histogram is 0 from `F` on. |
| Wrap a margin around the group order | Possible in principle, since 64 literals have no useful bound. But the residue is a function of the row, and at most one integer in range has it. |
| Count a row twice, or wrap a count | The tripled sign limits a row to 0 or 1. At most 2^20 rows count, and class totals are compared as integers. |
| Count padding rows | `e(i)` and both label weights end at `N`. |
| Exceed a degree | A message has `degree + 1` generators, and `rho` isolates anything on others. Each degree was recounted. |
| Overflow the columns with hidden values | They number at most `D (2 S + 60) + 1,334`, which is below the bound in `c`. |
| Choose a value after its challenge | Rows precede `tau`; each level's `p` precedes `X_d`; `F'_d` precedes `gamma`; `histogram` precedes `u`; `total` and each `v_k` precede `sigma` and `beta`. |
| Open a commitment as another shape, family, bank or schema | All four are hashed, and the shape fixes the number of rows. A forest in a proof of version 1 is refused before the transcript starts. |
| Use a batch or the hint | A forest yields the same kind of equation as a network, with `12 <= c <= 16`. |

The degrees at the largest shape are about 32,768 for the levels, 4,500 for the other rounds and under 2,000 for the rest. That
is below the stated 2^16, so the 125 bits of the randomized checks remain the error.

**Zero knowledge.** Every element before the opening has its own mask, except the model rows and `histogram`. Blinding
factors hash the whole model, so a seed can serve twice. They do not hash the digit table: a release that ordered
trees, leaves or slots differently would commit to other rows with the same factors and reveal the difference.
`forest_has_its_stored_commitment` guards against that. The shape is always the smallest class, so a bank cannot pad it further.

## The networks' new inputs

The argument needs every input below `2^bits_0` for every valid benchmark. Values and logarithms are clamped, indicators are
at most 2^18, and a linear column has no missing code. A wide sum has at most `38 + 15 + 7` bits, rounded up to 61, so a pre-activation with
its offset is below 2^63. Every shift is even, because `S_0` is odd. Both limbs of a wide input are within ±8191, as the projections require.
Each strip has its own check, so false sums still pass with probability 2^-128. `K` stays below 1,024, so the table of degrees holds.
The commitment hashes the options, and the benchmark's digest the fractions. Inputs use only exactly defined IEEE 754 operations, and none yields NaN.

## Findings

Times are the thread's CPU time on a loaded machine with AVX-512, at 50,000 rows: the best of five for vector kernels, of two for
curve25519-dalek, and single runs after a renewal. Under heavier load, later runs took up to 1.8 times as long.

| | Finding | State |
| --- | --- | --- |
| 1 | After the hourly renewal, the next network proof rebuilt the feature key's projections while other verifications waited: 350 to 950 ms at 512 columns. | Fixed. The renewing thread builds them first, and that proof takes 2 to 7 ms. |
| 2 | A forest's cost ignores the columns. The smallest shape, of 17 units, took 2.1 ms at 30 columns and 26 ms at 512, where a network of 232 units took 7.5 ms. `S = 256, D = 64` took 4.7 ms for the same 17 units. | The cost now has a term for `S D`. The columns are documented: a bank cannot choose them, and a term for them would exclude every forest from wide schemas. |
| 3 | On curve25519-dalek, each network proof recomputes all inputs: 250 ms for 1,022 inputs and 875 ms for 1,706 wide ones, against 7 ms for 60. Rewarded proofs pay this before a round is reported. | Open. After a first change of the loops, they took 186 and 626 ms. |
| 4 | No test had digits that describe no trees, because the real prover cannot prove them. Holdouts rest on that case. | Fixed. `direct_prover` proves such a table, and only with the margins of section 3. |
| 5 | No test of the proof crate failed without the check of a forest's feature count. | Fixed by `shapes`. |

A smaller matter remains. `warm_up` sizes the hint key for networks, so up to 2,048 rows the first large forest builds
the rest of it on a verification thread.

## Removed checks

The forest suite has a cheating prover for every recorded equation, for each input of a check, for each array and margin
lane, and for each class of constraints. The reviewer ran the 26 forest cases of `crates/zkpot-proof/mutants/run.sh`, and the three for the
feature key's renewal, strips and limbs. A test failed in each. The script misreported `forest-code-bits`, whose filter also selected a network's test.

Seven further edits were made: no check of a forest's version or feature count, no fractions in the digest, no options in the
architecture's encoding, looser clamps of logarithms and of wide values, and one bit less in a wide sum. The proof crate's tests detected five. One is finding 5.
The fractions have a test in `zkpot-model`, which was read but not run against the edit.

## Not covered

- Of the vector kernels, only the bit sums and the projections were read. None was fuzzed, or run separately on AVX2.
- Most of the forest's prover. An error there costs completeness or time, not soundness; only its messages and masks were read.
- Timing and memory side channels of the prover, which depend on the trees.
- The importers, the quantizers, and whether a committed model equals its source.
- The opening, the hint and batches were only checked for their use by forests. `proof-review.md` and `verifier-review.md` cover them.
- `sigma`, `theta` and `X_d` have no forgery that a fixed challenge would admit. The stored vector and the Python verifier would detect such a change.
- Nothing here is machine-checked, and extraction was argued only for algebraic provers.
