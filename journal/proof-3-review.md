# The review of proof version 3

A model that had written neither prototype read the verifier code of the [committed benchmark](committed-benchmark.md) and of the shared row factor, and attacked their merge.
It is no outside audit. It found no forgery against a correct table. Three of its eight findings came with a demonstration.

| # | Finding | Evidence | Fix | Test |
| --- | --- | --- | --- | --- |
| 1 | A table had no benchmark digest. A validator that used another holdout's table would accept scores on those known rows. | Both backends accepted a false score, for both families. The table had passed the check for its own benchmark. | A table has the digest. It can only be computed from the rows, or decoded by a call that checks it against them. | `table_of_another_benchmark_is_refused` |
| 2 | The bound on the proving time, which hides a forest's size behind a delay, was too low for the new protocol. | For one public shape, 1 tree was released at 24.8 s and 16 trees at 49.7 s. | It belongs to the bank's delay, not to the proof system. | |
| 3 | The row factor changed the protocol under version 2's label. | The stored proof failed. | Both changes are version 3. | `verifies_stored_proofs` |
| 4 | Proofs disclose the benchmark. | 100 proofs yielded all 100 labels by Gaussian elimination. One hint yielded a whole table of 64 points. | [The security model](../docs/security.md#proofs) classifies proofs and tables like rows. The routes already did. A submission file had mode 0644, where a holdout has 0600. | `serves_rows_proofs_and_tables_to_no_former_member` |
| 5 | dalek relied on a table that the vector kernels had computed. | The code | dalek checks each table before its first use, and the kernels are in the self-test. | `dalek_refuses_a_false_table` |
| 6 | An invalid proof made the verifier compute a table, once for each thread. The warm-up had version 2's widths. | The code | A missing table is an error that is no verdict. | `missing_table_is_no_verdict_and_is_not_computed`, `warm_up_covers_the_columns_of_every_shape` |
| 7 | If `1 + X^(2^k) = 0`, a level's leading coefficient was unconstrained. | Three values of `X` for each message | The verifier rejects it. | `rejects_each_challenge_with_a_zero_norm` |
| 8 | A call could replace a benchmark's digest, and an environment variable changed the row width. | The code | Both are removed. A cheating prover starts the transcript from one benchmark, and runs its steps on another. | |

For finding 4, masking the stated values would not suffice, because the hint also reveals a fold of the table. A blinded table would need a secret that all banks share, and they have the rows anyway.

## The arguments that it checked

- Every stated value is absorbed before `kappa`, and has its own power of it.
- The messages before the hint determine it. Errors `E_j` pass only if `Final + sum_j (fold(j) + t_j) E_j = 0`, which has probability 2^-128 over the secret `t`.
- The subtracted cross terms are public and precede their challenge, so extraction needs no independence of the table's points.
- Padding rows and series are zero, and every table fits its columns.
- The split of a level's claim is free but harmless, and the committed function is that of version 2 for any digits.

It did not check the vector kernels, constant-time behaviour, the largest shapes or the ledger. It assumed the extraction argument of version 2.

## The tests that it asked for

Tests are in `crates/zkpot-proof/src/verifier/soundness/`, and run on both backends.

| Rule | Tests |
| --- | --- |
| Every suite of version 2 | `false_sumchecks`, `false_openings`, `false_hints`, `false_tables`, `false_inputs`, `false_commitments`, `reused_points`, `transcript` and `zero_knowledge` are compiled once more for version 3. |
| Each recorded equation of a forest, by its number | `forest/v3/false_levels`, `rejects_error_in_each_recorded_equation` |
| The function of arbitrary digits | `forest/v3/direct_prover`, with 1, 3 and 9 features |
| Each stated value alone; two whose errors cancel for `kappa = 1` or for an earlier challenge | `false_benchmarks`, `forest/v3/false_claims` |
| A `G` component of a cross term | `rejects_cross_term_that_changes_the_benchmark` shows that the proof is off by exactly `xi - 1` times that component. |
| A consistent proof from other cells or labels | `false_benchmarks`, `forest/v3/false_row_factors`. As a control, a verifier that is given the false table accepts. |
| The table's key is constant-time | `memcheck`, with a leak for each backend as a control; a timing test for AVX-512 |
| `c = 17` for a table, and `c = 20` for a network | Two ignored tests in `tests/benchmark_tables.rs`, which take 40 s together |

`crates/zkpot-proof/mutants/run.sh` has 25 new removals of a rule, and each let its forgery pass. Thin LTO made each case recompile for 80 s; without it, a case takes about 17 s.
The Python verifier, which was then written from the specification alone, gave the same verdict on all 76 vectors of version 3.
