# Review of the cryptography

This is the project's own review, by a model that wrote none of the reviewed code. It is not an
outside audit, and nothing in it is machine-checked.

## Problem

The prover and the verifier share the layout, the constraints and the transcript. A mistake there
passes every test with honest proofs, and a cheating prover finds only the attacks that its author
thought of. Two checks do not depend on either:

1. a second verifier, written from `docs/proof.md` before any Rust was read, which shows that the code
   implements the specification;
2. a new derivation of soundness from the specification, which shows that the specification is right.

## Findings

| # | Severity | Finding | Resolution |
| --- | --- | --- | --- |
| 1 | High, given a quorum of retired keys | A retired committee could extend a client's configuration chain past its successor. | Fixed; `retired_keys_cannot_schedule_a_successor_of_the_newest_configuration` |
| 2 | Low | A transition's activation round was not checked, so a signed one could govern past rounds. | Fixed; `a_transition_activates_exactly_two_rounds_after_its_record` |
| 3 | Documentation | The bound gave a folding round degree 2. It is 3. | The sum is 908, so 2^-242 stands. |
| 4 | Documentation | The bound `h / 2^242` was presented as a result of rewinding, whose reduction is loose. It is a bound for algebraic provers. | Stated. |
| 5 | Documentation | "A model row uses only `G[0..4096]`" is not enforced. The other columns are range-checked and have coefficient 0. | Stated; binding is unaffected. |
| 6 | Documentation | The simulator needs the model rows as input, and their hiding is computational. | Stated. |
| 7 | Interoperability | The libsodium in `rbcl` 1.1.2 accepts a point with bit 255 set, which dalek rejects. | Stated; the reference verifier checks the bit. |
| 8 | Coverage | No test vector had more than one block of 2,048 rows, or a wide layer. | Two vectors added. |

No false statement that verifies was found.

**Finding 1.** `ConfigurationChain::extend` verified the certificate with the committee of the
header's *round*, and then compared the header's `configuration_hash` *field* with the newest
configuration. Nothing tied the two together. So the old committee could sign one of its own rounds,
name the new configuration in it, and schedule any successor. The client had already followed the
change, and would have accepted the attacker's receipts and records for all later rounds. The existing
test of retired keys tried only a round after the change. Both new tests failed before the fix.

## The second verifier

It accepted the stored vector and gave the expected verdict on all 23 generated vectors on its first
run, so the specification had no error that affects a verdict. Two symbols had to be inferred and are
now defined: `L`, and `r_i` (a vector) against `r_k` (a coordinate).

| Group library | Outcome |
| --- | --- |
| `rbcl` | Chosen: it bundles libsodium and has a multiplication that may return the identity. |
| `pysodium` | Needs the system's libsodium. |

The vectors in CI are small. These valid proofs were checked once, for the larger column counts. Times
are single runs on a loaded machine.

| Shape | Rows | `c` | Proof bytes | Python, s |
| --- | --- | --- | --- | --- |
| 65-16-1 | 5,000 | 15 | 7,744 | 4 |
| 30-16-1 | 50,000 | 16 | 12,544 | 8 |
| 7-64-64-64-1 | 40,000 | 17 | 44,672 | 15 |
| 1-40-3-1 | 1,048,576 | 18 | 123,648 | 38 |

## Derivation of soundness

Write each point that the prover sends as its `G`, `U` and `H` components. The steps run from the last
message to the first.

1. **Schnorr proof.** `Q` after folding is `a (G_final + b_final xi U) + h H`.
2. **Folding.** Let `Q` have `G` components `(a_low, a_high)`. The folded point lies on the folded
   generators only if `a_high + L_high / q + q R_high = q (a_low + L_low / q + q R_low)`. The powers of
   `q` run from -1 to 2, hence degree 3. As an identity it forces `L_low = a_high`, `R_high = a_low`
   and `L_high = R_low = 0`, and then the constant term of the `U` component is `xi <a, b>`.
3. **`xi` and `x`.** The coefficient of `xi` is `Y + t1 / x + x t2 = <u + x M', Eq + A / x>`. Stray `U`
   components are in the constant term and stray `G` components of `T1` and `T2` in that of `xi^2`. The
   term without `x` is `Y = <u, Eq> + <M', A>`.
4. **`rho`.** `<M', A>` is the sum of `rho^(k - k')` times message `k` against the coefficients of
   message `k'`. Its constant term reads each message on its own generators only.
5. **`lambda`.** `d = D~(r)`, and every recorded expression is 0.
6. **`theta`.** The masks and both polynomials precede it, so `range_0 = P(d)` and
   `product = sum s h w`, for the claimed factors.
7. **`gamma` and `beta`.** The claimed `s`, `h` and `w` each have their own power, so they are the true
   extensions. `product` has the power 0 and precedes `gamma`, so it cannot absorb an error.
8. **Sumcheck.** No variable has degree above 5, which `eq P(D)` reaches.
9. **`alpha` and `tau`.** The range check has `alpha^0`, the counts `alpha^1` and `alpha^2`, and every
   lane of every layer its own higher power. Each coefficient is multilinear in `tau`.
10. **Integers.** No number has more than 32 digits, so nothing wraps around the group order.

## Checked and found sound

### Proof

| Subject | Reason |
| --- | --- |
| Padding lanes | Their equation has no bias, offset or weight, so their digits and activations are 0. A weight from a padding input is multiplied by 0. |
| Padding samples | `mu` and `xsum` stop at `N`, so the first layer is 0 there, and the others follow. The score stops at `N`. |
| Uncommitted rows and planes | They contribute nothing to `C_u`, so they are 0. |
| Missing sign-bit check | A weighted sum is strictly below `2^S` and a bias at most `2^S` in magnitude. Widths depend only on `lg` of each dimension; all 4,680 combinations of powers of two were enumerated. The largest `S` is 47. |
| Spare digits | The logit's are forced to 0 by uniqueness. A bias's have coefficient 0. |
| Binding | The hash's input is self-delimiting. Slot meanings depend on the architecture alone, and all benchmarks share the generators. Another bank cannot use a copied commitment, because the bank id is hashed. |
| Fiat-Shamir | The benchmark digest and the whole statement come first. `ProofReader` absorbs every element and asserts that none is left. Challenges are 512 bits, reduced, and nonzero. |
| Hint | `t` is from `getrandom`. It meets only dalek's constant-time multiplication and scalar subtraction. `K` enters a variable-time multiplication, whose branches depend only on its public scalars. All 128 points are absorbed before `q_6` and checked. One error covers the hint and the equation, and no error has a value derived from `t`. |
| Feature sums | 29-bit limbs, 13-bit magnitudes and 2^11 rows stay below 2^53, so `f64` is exact with or without fused multiply-add, and all processors agree. |
| Vector code | The verifier uses `pulp` and dalek's backends, and nothing from `zkpot-simd`. |
| Malformed proofs | The length is checked first, and every allocation is sized by the validated architecture and the benchmark. Counts are added as `u64`. The longest proof has 1,046,848 bytes, 1,728 below the limit. |
| Zero knowledge | Every point but the hint is blinded, and every scalar masked. Masks come from a generator that the operating system seeds, never from the model. |
| Model blinding | The seed is from `getrandom`, not from the training seed. The factors hash the bank id and the whole model, so two different rows never share one. |

### Ledger and TLS

| Subject | Reason |
| --- | --- |
| Domain separation | Every signed message is a 32-byte hash with its own domain byte. A claim covers the round and the configuration hash, and so the chain id. |
| One key for ledger and TLS | Handshake messages and certificates are longer than 32 bytes, so neither signature can stand for the other. |
| Certificates | Signers are strictly ascending and keys distinct. Two quorums share at least f + 1 validators. |
| Ed25519 | In ed25519-zebra 5.0.1, single and batch verification both multiply by the cofactor and require a canonical `s`; batch weights are random. Configurations refuse keys of small order. |
| Merkle tree | Leaves and nodes have different domains, and the certified header fixes the leaf count. |
| Holdout cut-off | An entry cannot change once its cut-off precedes the change's activation, and a digest has one cut-off. The curator sends nothing before it has verified that the cut-off round is final, which it cannot do under a stale configuration. |
| TLS | In rustls 0.23.49 the handshake signature is checked against the certificate that the pinned-key check parsed. TLS 1.2, resumption, early data and half-round-trip data are off. |

## What remains

- Constant time was checked by reading the source, not by measurement. The prover chooses the points
  that `t` multiplies, so power or frequency side channels are not excluded. A leaked `t` corrupts one
  process's verdicts, which counts as one faulty validator.
- Operators can schedule released rows again under a new salt. The ledger cannot detect that.
- A client that has not learned of a change still trusts the retired keys.
- The prover's arithmetic kernels were not reviewed. Soundness does not depend on them.
