# The generator hint, batches, or both

## Problem

With 12,000 banks every validator verifies 320 proofs a second. At 7 to 9 ms each on a busy virtual Zen 5 that is 2.2 to
2.9 cores, and a 4-core validator had about 2.2 left ([scaling](scaling.md)). All figures are for 50,000 rows and a
30-16-1 model, on a virtual Zen 5 whose speed varies by about 30% between runs.

## Batches instead of the hint

`experiments/batch-verification` ignores the hint. It adds a batch's equations with random factors, computes one sum over
the 65,536 generators with the prover's vector kernels, and bisects on failure. Its proofs would be 4 KB shorter. An invalid
proof here fails only the last check. Ranges are over three runs, and every verdict is checked.

| CPU per proof, ms | Hint | Batch of 1 | 10 | 50 | 200 |
| --- | --- | --- | --- | --- | --- |
| all valid | 5.5 to 6.8 | 52 to 59 | 9.3 to 10.2 | 5.2 to 6.4 | 5.7 to 6.1 |
| 1% invalid | 5.7 to 7.8 | 46 to 57 | 9.9 to 13.5 | 9.6 to 10.4 | 10.8 to 13.8 |

With Poisson arrivals at 4 threads, each of which takes whatever is queued, up to 128:

| Per second | Invalid | Hint: p50, p99, ms | Batches: p50, p99, ms | Batches with AVX2 kernels, one run |
| --- | --- | --- | --- | --- |
| 16 | 0 | 7.5 to 7.9, 9.7 to 11.1 | 51 to 56, 71 to 89 | 154, 236 |
| 16 | 1% | 7.7 to 8.1, 9.5 to 11.4 | 49 to 56, 70 to 76 | 150, 211 |
| 320 | 0 | 7.6 to 7.9, 13.3 to 14.0 | 108 to 128, 220 to 261 | 334, 633 |
| 320 | 1% | 7.4 to 8.1, 13.2 to 17.4 | 116 to 154, 429 to 731 | 2,000, 3,500 |

At 320 a second the hint kept 2.2 to 2.4 threads busy, and batches all four. We had expected large batches to win on CPU.
They only draw level, because each proof still adds 65,536 field multiplications to the generators' weights. The hint stays.

## The verifier on the prover's kernels

`experiments/vector-verifier` decodes the 258 public points and computes the variable-time sum with `zkpot-simd`. The secret
scalars stay in dalek's constant-time code. It passes the soundness tests, and differential tests against dalek.

| Verify, ms, three alternating runs | dalek | IFMA kernels | AVX2 kernels | Portable kernels |
| --- | --- | --- | --- | --- |
| | 6.5, 4.8, 6.7 | 4.2, 4.1, 4.0 | 6.8, 4.5, 4.1 | 9.7, 6.6, 9.5 |

It was the first version that kept up with 12,000 banks: p99 742 ms, none missing, final after 968 ms. It is not shipped.
It would put unreviewed `unsafe` curve arithmetic where an error accepts a false proof, and would pass the secret projections
through code that nobody has checked for timing leaks. It is also slower without vector instructions.

## Batches with the hint

Proofs that are queued anyway can share the 512 projections and one larger Pippenger sum, all on dalek. Decompression,
the benchmark sums and the constant-time sum over the hint remain per proof. Sharing the last would need 128 sums of the
batch's hint points first, which by our count of additions cost as much as they save; we did not build that.

| Batch | 1 | 2 | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- | --- | --- |
| CPU per proof, ms, median of 9 alternating passes | 5.02 | 4.48 | 4.09 | 3.89 | 3.90 | 3.80 |

## Choice

The hint, and batches of at most 8 when there is a backlog. A thread takes the queue's length divided by the number of
threads, so it never waits, and a short queue is verified singly. One proof is a batch of one with the factor 1, so both
cases run the same code.

If a batch fails, its equations are checked singly, without decoding again. Only small models of senders that are not
demoted are batched, so a bank can spoil at most two batches per validator and round. [Scaling](scaling.md) has the
end-to-end effect.
