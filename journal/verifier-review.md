# Review of the vector verifier and of proof version 2

This is our own review, by a model that wrote none of the code. It is not an outside audit. It covers commit 3105892,
the AVX2 multiplication of 368a566, the signature batch of 8d77ae5, and the fixes below.

It found no arithmetic error, no forgery, and no input on which the backends disagree. The findings concern the
checks around the verifier and the written argument.

## Findings

| Finding | Evidence | Outcome |
| --- | --- | --- |
| The Python verifier lacked the rule `F <= 64`, so it rejected valid version 2 proofs with more features. | Two generated vectors failed with a wrong length. | Fixed in d7aa049. All 11 valid vectors of version 2 pass. |
| The memcheck run passed without the vector kernels whenever the verifier fell back to dalek. | A secret table index planted in `recode_window` was reported normally, but passed with `ZKPOT_DISABLE_SIMD=1`. | Fixed in ff84ff5. The fallback now fails the check. |
| The timing test cannot detect a secret address within the L1 cache. | An index planted in the AVX-512 kernel alone scored 1.2 standard deviations; the limit is 6. | The script states the limit. **CI has no address check for AVX-512.** |
| A draft of the validator renewed the feature secret of one benchmark only, which need not be the active one. | Reading. | Fixed in ff84ff5: one call renews every secret of the process. |
| A leader's confirmation that ended without a verdict was never repeated. The report waited for the next round. | Reading. | Fixed in f0a7955. A failure after the record's rewards are queued is still not repeated. |
| Section 9.3 ignored the bank's own hint, whose weight `f1` follows all challenges. | Reading. | The conclusion holds because of the hint check. Added in ff84ff5. |
| Section 8.4 overstated the second backend, and section 9.2 omitted that feature sums let a proof's holder test a guess of a benchmark column. | Reading. | Corrected in ff84ff5. |

## Bounds, derived again

Operands of a coordinate multiplication have limbs below `1.25 * 2^51`, so a product of two is below `1.5625 * 2^102`.
The point formulas need result limbs below `267 * 2^52`.

| Quantity | Derived bound | Limit |
| --- | --- | --- |
| IFMA product limb: at most 77 low and 95 doubled high halves | `152 * 2^52` | `267 * 2^52` |
| AVX2 product limb, with the bias `64 p` | `126 * 2^52` | `267 * 2^52` |
| Magnitude of the most negative AVX2 column | `77 * 2^50` | the bias, about `128 * 2^50` |
| Portable product limb | `75 * 2^52` | `267 * 2^52` |
| One product minus four | `267 * 2^52 + 4 * 2^61` | `2^64` |
| A tile of the benchmark sums: `128 * 8191 * 2048` | `2^31 - 2^18` | `2^31` |
| The 64 tiles of the largest benchmark | `2^62.001` | `2^64` |
| An entry of the feature projection | `2^149` | `2^156` |
| Its residual, for the group order `l` | `3.1 l` | `4 l` |
| A radix-2^26 column of its AVX2 inner product | `384 * 2^52` | `2^64 - 2^57` |

On AVX2 only the first fused multiply-add rounds; the subtraction and the second are exact. The lower bound assumes
rounding to nearest. The assembly's scratch register is an early clobber, as it must be.

## The argument

- **Decoder.** It has the five checks of RFC 9496, section 4.3.1: canonical, nonnegative, square, `t` nonnegative and
  `y` nonzero. Its shorter square root is right, because `check` is the radicand to the power `(p - 1) / 4`.
- **Identity.** `X Y = 0`, `T = 0`, `Z != 0` and the curve equation leave exactly the four points that represent the
  identity. The addition formulas are complete.
- **Factors.** There are `2^131.14`. Two differ by less than `2^252`, so they are distinct modulo the group order.
- **Bisection.** An exhaustive recursion over batches of up to 64 proofs confirms that a proof is in at most 18 sums.
- **Error.** The three randomized checks add `2^-125.99` per submission and process. Adaptive queries gain nothing:
  until the first bad event, the verdicts and the sums that are tested follow from the proofs alone.
- **Version 2.** The feature sums are canonical scalars, determined by `tau`, and absorbed before `alpha`. They depend
  on no weight of the model. The versions' transcripts differ in their label.
- **Signature batch.** It is the cofactored equation of ZIP 215. It hashes the encodings as sent, requires a canonical
  `s`, and draws a 128-bit factor for each signature. Its cache is indexed by the whole encoding.
- **Callers.** The validator runs the self-test at start, renews the secrets and confirms rewards on dalek. An audit
  verifies rewarded proofs on dalek. A round that a validator missed, or that is no longer its last final round, is
  reported without that confirmation.

## Experiments

They used throw-away programs. The first four ran before and after the change to the AVX2 multiplication.

| Experiment | Result |
| --- | --- |
| 27,196 proofs of both versions and eight shapes, in shuffled batches of 1 to 130. Each element was zeroed, negated, increased by the group order, given bit 255, replaced or kept. Suffixes were zeroed and versions relabelled. | IFMA and AVX2 each return dalek's result, including the error variant. Exactly the unchanged proofs pass. |
| Benchmark sums and projections of ±8191 with the largest secrets, on `(2^20 - 1) x 128`, `2^20 x 64` and 150 shapes near block boundaries | Equal to `ark-ff` on all three instruction sets. |
| 100,000 encodings made of long runs of equal bits | Equal to dalek on all three. |
| 200,000 coordinate products with rounding ties and the largest limbs | Equal to `ark-ff` and within the bounds on all three. |
| The AVX-512 kernels that read secrets, single-stepped with the trap flag for three secrets | The same 10,496,714 instructions in the same order. No address register in the executable differs, and there is no gather. A planted index was detected. |

The trace takes about 20 µs per instruction, which is too slow for CI.

## Not checked

- The constraints, the sumcheck and their degree table, which version 2 does not change, and the prover's own kernels.
- The shipped binary's machine code. Memcheck and the trace ran on other executables of the same source, and another
  compiler version may introduce a branch.
- In the trace: addresses inside shared libraries, and whether the masks of its five masked loads are secret.
- Power, frequency and speculative side channels, and any processor but one Zen 5.
- The callers and the signature batch were read, not run.
- Both backends share the transcript, the reduction, the hint scheme and the batching, so their agreement says nothing
  about those parts. Only the Python verifier is independent of them.
