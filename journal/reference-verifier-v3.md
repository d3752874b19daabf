# A second verifier for proof version 3

**Problem.** The prover and the verifier of version 3 share their layout and their transcript, so a rule that both omit, or that the specification states wrongly, passes every test of theirs.

**Method.** A model extended the Python verifier from `docs/proof.md` and `docs/tree-proof.md` alone, without reading the Rust source. It computes the benchmark table from the rows,
so it never trusts a `table.bin`, and it recomputes all 64 hint points.

**Result.** On its first run it accepted the 2 stored and 28 generated valid proofs, and rejected the 46 invalid ones. Four tables, two of them with `bT > 0`, equal the Rust ones byte for byte.
No formula of the specification was wrong. These passages were unclear, and are fixed:

| Passage | Gap |
| --- | --- |
| 8.3, step 2 | It padded `A` to length `C` without saying that the hidden values fit. They do: a forest of version 3 has at most about `279 D + 1150`, and `C >= 288 D + 2048`. The Python verifier also checks it. |
| 8.6, `Q` | One letter, `k`, indexed both the six cross terms and the folding rounds, and neither sum had a range. |
| 10 | `challenges.txt` had no stated format. |

**A gap in the vectors.** The invalid vector `hint` already fails the final equation, so a verifier without step 4 of section 8.6 gives the right verdict on every vector, although anyone can forge proofs for it.
The new test adds errors to two hint points that cancel in the final equation. It fails if the hint check is removed.

**Soundness.** The same model went through the argument of version 3 and found no missing rule. This is no outside audit. It checked that:

- every stated scalar precedes `kappa` and has its own power of it, and no cross term has the weight `x^0`;
- `w` and both `P[bT..]` fit into `C` columns, because `bT + lg(NS) <= cT <= c`;
- the weights of features from `F` to `2^phi` multiply identity points, so they change `w_final` but no claim;
- a level's free middle coefficient is bound by the two equations on `m`, given `nu != 0`;
- the degrees of the rounds of 5.2 to 5.7 are those of their polynomials.

**Cost.** The final equation is checked before the table is computed, so an invalid vector takes at most 0.1 s. A valid one takes 0.3 to 11 s of one core, nearly all in libsodium's scalar multiplications.
Version 3 adds about 70 CPU-seconds to CI. One random combination of the hint points would be no faster here, because libsodium has no multi-scalar multiplication.
