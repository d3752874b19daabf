# Proof system

## Problem

Each of 600 banks proves the score of a private model on 50,000 rows, and each of 31 validators
verifies every proof while the bank waits for its receipt. So a proof is sent and verified 31 times
for each time that it is made. No party may hold a trapdoor, because every party is a competitor.

## Options

All were built for a 30-16-1 model with 8-bit features, before the product, on one Zen 5 core.

| System | Rows | Prove, CPU s | Proof | Verify | Trusted setup |
| --- | --- | --- | --- | --- | --- |
| Sumcheck over Hyrax, with a generator hint | 50,000 | 1.4 | 13.8 KB | 7 ms | none |
| Plonky3, tuned for speed | 50,000 | 1.5 | 552 KB | 13 ms | none |
| Plonky3, balanced | 50,000 | 3.4 | 265 KB | 5 ms | none |
| Groth16 (arkworks) | 16,384 | 157 | 128 B | 2 ms | one per benchmark; its holder can forge |
| spartan2 | 4,096 | 7.2 | 110 KB | 533 ms | none |
| ezkl | 4,096 | 613 | 8 KB | 8 ms | universal |

The general-purpose systems on elliptic curves are 60 to 5,000 times too slow per row. Plonky3 proves
quickly, but a round of its proofs is 160 to 330 MB for each validator to receive and store, against
8 MB.

LogUp-GKR range checks on wider limbs were estimated, not built. They tie with base-4 digits for
30-16-1, because window tables already commit to several digits per point addition. For 30-64-32-1
they would halve the proof and need about 0.6 GB.

## Choice

One sumcheck over a Hyrax commitment, written for this statement. The price is a protocol that no
library implements, so its soundness rests on our own argument and tests. To keep that small, the
verifier uses curve25519-dalek and ark-ff for all group and field operations, and depends on none of
the prover's code.

## What the prototype got wrong

The prototype was fixed to one shape. Its first generalization, on paper, was unsound, and its
honest-proof tests could not show that.

| Defect | Demonstration | In the product |
| --- | --- | --- |
| Padding lanes had weights and biases | A width-12 model proved 100% on random labels | A padding lane has an equation but no slots, so its digits are forced to zero |
| The first layer's groups shared one weight | Only their sum was constrained | Every unit has its own power of `alpha` |
| The commitment was a bare Pedersen row | One row opened as four models under four widths | It is a hash of the rows, the architecture, the schema and the bank id |
| A model row had as many digits as the matrix had columns | By inspection: the commitment changed with the benchmark | Each model row is a plane of 4,096 digits |
| One blinding factor for two models | The commitments' difference leaked the weights | Blinding factors are a hash of the seed and the whole model |
| No test covered the transcript | All 15 tests passed with `rho = xi = 1` and the score left out | Every element is read through one function that absorbs it |

## Departures from the prototype's protocol

| Change | Why |
| --- | --- |
| Powers of one challenge weight all unit equations, instead of an `eq` point and a challenge per layer | One rule covers all layers and both counts. The degree is at most 402, which costs nothing. |
| All layers store weights with the input as the lane, and biases with the digit as the lane | The first layer needs no layout of its own, and only real units have slots. |
| Each model row is its own plane | The sample variables need not grow to cover 56 model rows of 2^18 columns each. |
| One sum of products for all gates | It saves four hidden values per gate, and a model without gates needs no special case. |
| The proof covers true and false positives | They are two linear terms on one digit. The class totals give the other two counts. |
| A SHA-512 chain instead of Merlin | The statement fixes all lengths, so no framing is needed, and a second verifier needs no STROBE. |
| Full-width folding challenges | Short ones gained 6% of the prototype's opening once generators were folded every third round, but would be the largest term of the soundness error. |
| A hint of 128 points, checked inside the main equation | See [verifier performance](verifier-performance.md). |
| The prover obtains its opening claim by running the verifier's reduction | The equations are written once, and a cheating prover's deviations reach the opening unchanged. It repeats about 1 ms of work. |

## Integer widths

The proof has no check that a sign digit is a bit. That is sound only if no model and no row can
overflow its digits, so all widths are worst-case, although real sums are about 4 bits smaller. The
sum's width is rounded up to an odd number of bits, so that the bias fills whole digits and the sign
has its own.

Worst-case shifts discard significant bits in every layer. Activations keep 18 bits with one hidden
layer and 24 with two, the widths that the quantization study found safe. The plan was 24 for three
layers too. An estimate for 64-32-16 left about 2 significant bits after the third layer, so three
layers keep 32, for about 4 more planes per group in the later layers.
