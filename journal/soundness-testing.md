# How to test that the verifier rejects false statements

## Problem

The prototype's 15 tests all passed with `rho = xi = 1` and with the score, commitment and benchmark
left out of the transcript. They proved honest statements and changed bytes of honest proofs. A
changed byte changes every later challenge, so it is rejected whichever rules the verifier lacks.

## Options

| Option | What it can show | Result |
| --- | --- | --- |
| Change bytes of honest proofs | Every element is read and used | Kept, in `tests/rejection.rs`. It cannot detect a missing rule. |
| cargo-mutants | Every operator matters to some test | 841 mutants, 13 first survivors, none of which accepted a false proof |
| Test-only switches in the verifier that turn rules off | A forgery passes without its rule | Not built. It puts code that skips checks beside the real checks. |
| A cheating prover whose forgeries each break one rule | The rule is enforced | Chosen: 48 tests |
| Edit a temporary copy of the source, one rule at a time | Those tests can fail | Chosen: 30 edits, all detected |

A forgery is useful only if nothing else is wrong with it, and a rejection does not show that. Two
assertions do, without any hook in the verifier:

- A direct evaluation of the constraints, written from the specification, names the classes that a
  table breaks.
- The verifier combines its equations with the powers of `lambda`. The test knows the hidden
  messages, so it computes the opening's residual, and compares it with `lambda^k` times the error
  that it meant to leave in equation `k`.

For the hint, the control is stronger still: the test reads the process's secret `t`, picks two
changes that cancel under it, and the real verifier accepts a false score. The same proof, made by a
child process with its own secret, is rejected.

## Results

No forgery was accepted without the secret, and no secret was found outside the bank's files.

| First survivors | Cause | Now |
| --- | --- | --- |
| 3 in `beats_constant_classifier` | No test had a model one row better than "always positive", or rows of one class | killed |
| 2 in `apply_registrations` | No test checked when a cut-off's registrations leave the state | killed |
| 3 in `build_in_parallel`, 1 in `warm_up` | They change only when a table is built | 3 killed |
| 1 in `build_product_table` | Its only caller passes 1 as the low factor | killed |
| 3 in `split_limbs` | `\|` and `^` agree on disjoint bits | equivalent |

The killed ones were run again alone, after their tests were added; the full run was not repeated.

## What went wrong, and limits

- Mutation testing says little about soundness here. The prover calls the verifier's reduction and
  shares its constraints, and a stored proof pins both, so nearly any mutant fails for a reason that
  has nothing to do with a forgery. A rule that was never written has no mutant.
- The first encoder of false values put the excess in the top digit. For a logit that digit can be
  the prediction, so a weight of (p - 1) / 2 gave counts that are no integers. Values that are not
  small integers now go into digit 0.
- The privacy test failed on its first run, on the copy of the model that `model register` keeps in
  the bank's state directory. That copy is intended; the test now requires it to be owner-only.
- "A score solved against recorded challenges" has no direct test. The solution is a field element,
  and a count has 32 bits. The tests show instead that each field changes the first challenge.
- The hint design asks for `Key` to be used in constant time. It is computed in constant time, but
  then enters a variable-time sum with public scalars, whose time depends on the scalars alone. No
  test measures timing.
- The edits of `crates/zkpot-proof/mutants/run.sh` match source text, so they go stale when that
  text changes. The script then stops and names the text. It rebuilds the crate 30 times, which is
  why it is not a CI check.

## Review against known defects of proof systems

Each row is a class of defect that has been reported in another proof system. Tests without a path
are in `crates/zkpot-proof/src/verifier/soundness/`.

| | Defect | Tests |
| --- | --- | --- |
| 1 | Challenges omit the statement | `each_field_of_the_statement_changes_the_first_challenge`, `each_part_of_the_benchmark_changes_the_first_challenge` |
| 2 | A public value is solved for after the challenges | Those of row 1, and `rejects_false_counts`. No test solves for a public value: the counts are 32-bit integers, and the benchmark is the verifier's own. |
| 3 | False claims cancel | `rejects_false_gate_weights`, `rejects_false_gate_signs_or_magnitudes`, `rejects_errors_that_cancel_across_layers`, `rejects_false_counts` |
| 4 | A commitment is chosen after its batching coefficient | `rejects_each_point_solved_after_its_challenge`, `rejects_message_that_changes_an_earlier_message`, `rejects_cross_term_that_changes_a_message` |
| 5 | The prover chooses a length or a degree | `rejects_wrong_length` in `tests/rejection.rs`. An extra coefficient would lie on another message's generators; see row 4. |
| 6 | A proof element is not hashed | `each_element_changes_every_later_challenge`, `challenges_match_the_known_answers` |
| 7 | Errors cancel in a batch of equations | `rejects_two_proofs_whose_errors_cancel`; for the hint's equation, see below |
| 8 | Lookup sums are not hashed | There is no lookup argument. |
| 9 | Another bank or round reuses a proof | `rejects_other_chain_round_or_key` in `tests/rejection.rs`, `rejects_model_rows_under_another_bank_or_schema` |
| 10 | The model is not the committed one | `rejects_change_to_each_model_row`, `rejects_sumcheck_on_another_table` |
| 11 | The rows or labels are not the benchmark's | `rejects_inference_on_other_rows_or_labels` |
| 12 | The prover chooses the sign of zero | `zero_model_has_one_score` |
| 13 | A quotient or remainder is unbounded | `rejects_other_quotients_in_the_shift` |
| 14 | A range check is missing | `rejects_parameters_out_of_range`, `rejects_false_range_value` |
| 15 | A digit expansion is not unique | `rejects_digits_of_a_value_plus_the_group_order`, `rejects_sign_of_two_in_a_hidden_unit`, `rejects_digit_above_the_prediction` |
| 16 | A row counts twice | `rejects_row_counted_twice_by_a_prediction_of_two`, `rejects_row_repeated_in_the_padding` |
| 17 | Padding is unconstrained | `rejects_labels_in_padding_lanes`, `rejects_row_repeated_in_the_padding`, `unused_model_digits_do_not_change_the_score` |
| 18 | Zero or invalid points pass | `rejects_all_zero_proof_under_its_own_commitment`; `rejects_each_element_set_to_zero` and `rejects_invalid_encodings` in `tests/rejection.rs`. The group has prime order. |
| 19 | A value has two encodings | `rejects_second_encoding_of_each_element` |
| 20 | Trailing zeros do not change a digest | `each_part_of_the_benchmark_changes_the_first_challenge` |
| 21 | Batch and single verification disagree | `every_subset_gets_the_results_of_single_verification`; for signatures, `single_and_batch_verification_agree_on_small_order_points` in `zkpot-ledger` |
| 22 | A commitment does not hide | `commitment_hides_the_weights` |
| 23 | A message is not blinded | `each_element_has_its_own_mask`, `two_proofs_of_one_statement_share_only_the_model_rows` |
| 24 | The setup has a trapdoor | `generators_match_the_specification` in `src/generators.rs` |
| 25 | A length prefix exhausts memory | `rejects_largest_length_prefix_in_a_statement`. A proof has no length prefix. |

## Review of this protocol's own rules

| Rule | Tests |
| --- | --- |
| Padding lanes are forced to zero | `rejects_labels_in_padding_lanes`, whose forgeries score 100% on random labels |
| Every unit of every layer has its own weight in the sum | `rejects_errors_that_cancel_across_groups_units_or_rows`, `rejects_false_pre_activation_in_each_layer` |
| The commitment covers the bank, architecture and schema | `rejects_model_rows_under_another_architecture`, `rejects_model_rows_under_another_bank_or_schema` |
| All model rows are committed and constrained, whatever the benchmark | `rejects_change_to_each_model_row`, `rejects_inference_that_ignores_a_parameter_in_the_last_model_plane`, `one_commitment_serves_every_column_count` |
| Each model has its own blinding factors | `seed_shared_by_two_models_reveals_no_difference` |
| Every recorded equation is enforced | `rejects_error_in_each_round`, `rejects_false_masked_factors`, `rejects_false_range_value`, `rejects_false_sum_of_products`, `rejects_error_in_the_last_equation` |
| `rho` and `xi` are challenges | `rejects_message_that_changes_an_earlier_message`, `rejects_cross_term_that_changes_a_message` |
| All 14 bits of a feature are hashed and summed | `each_part_of_the_benchmark_changes_the_first_challenge`, `rejects_inference_on_other_rows_or_labels`; `block_sums_are_exact_at_the_largest_values_with_and_without_vectors` in `src/benchmark_sums.rs` |
| The class totals fix the other two counts | `rejects_false_counts_of_negative_predictions` |
| All points of the hint are checked, independently | `rejects_false_hint_at_each_index`, `rejects_false_hint_whose_changes_cancel`, `rejects_false_hint_in_a_batch` |
| All feature sums are checked, independently | `rejects_false_sum_of_each_feature`, `rejects_false_sums_whose_changes_cancel`, `rejects_false_table_sums_whose_changes_cancel` |
| Every digit is constrained | `every_value_entry_is_constrained` tries each other digit in each entry of 35 tables. |
| The inputs are those of the benchmark and the committed options | `rejects_inference_on_another_code_or_fraction`, `commitment_fixes_the_input_options`, `rejects_false_sum_at_each_end_of_each_projection_of_a_table` |
| Sums fit their digits, which fix the sign and activation | `widths_hold_for_every_architecture` enumerates the 270 million of format 1, and `widths_hold_for_every_fan_in_with_any_options` the others. `reference/test_digits.py` proves the rest with z3. |
| The secrets come from the operating system, and are renewed | `secret_of_one_process_forges_for_that_process_until_it_is_renewed`, `feature_key_forges_for_one_verifier_until_it_is_renewed`, `dalek_projection_forges_for_one_verifier_until_it_is_renewed` |
| The secrets do not leave the verifier | Every false hint or sum gets the same error, which has no fields. The tests do not compile if a key implements `Debug`. |

## Mutation runs

| Crate | Code | Mutants | Do not compile | Fail a test | Time out | Survive |
| --- | --- | --- | --- | --- | --- | --- |
| `zkpot-proof` | the verifier, transcript, constraints, layout and the arithmetic under them, at 9688a88 | 500 | 63 | 430 | 3 | 4 |
| | the lines changed since then (`--in-diff`) | 308 | 77 | 211 | 7 | 13 |
| `zkpot-ledger` | committee, certificate, chain, Merkle tree, rewards, state and round context | 341 | 153 | 181 | 7 | 0 |

| Survivor | Why it survives |
| --- | --- |
| `\|` becomes `^` in `split_limbs`, three times | The operands have no bits in common, so the result is the same. |
| A table is not built ahead, or a capacity or the batch limit changes | Only the time changes. |
| `check_equations` switches to the linear search at another time, five times | Every way of splitting a sum gives the same verdicts. |
| The self-test or the processor's support counts as passed, three times | Both hold on the test machine. |
| A `Debug` implementation prints nothing | No result depends on it. |

These figures are from cargo-mutants 27.1. Most mutants of the verifier make it reject honest proofs.
The tool does not delete a single statement, such as one recorded equation; the weakened verifiers
 cover that. `zkpot-simd` and the forests' code are not mutated.

## The long tests before release 0.3

The machine had 32 cores and a load average of 90 to 290, so a fuzz target got less than a core.

| Part | Commit | Result |
| --- | --- | --- |
| `verifier`, all 74 cases | `zkpot-proof` as of 1f37ec3 | 72 were detected, and 2 were stale. |
| `verifier`, 15 of the now 80 cases | 25a6d78 | All were detected: those 2, 6 new ones, and the 7 others whose code or tests changed. No single run had all 80. |
| `fuzz`, 7 targets for 300 s each | 103d152 | No failure in 3.2 million inputs. It continued the corpus of a first run, which had none in 3.5 million. |
| `release` | 25a6d78 | It passed. |

### The reference backend's new secret

The only new check since release 0.2 is in `dalek_sums.rs`: the reference backend uses Freivalds' check for inputs that are not plain.
The prover and `zkpot-simd/src` are unchanged. Reading the difference found no loss of soundness or zero knowledge.

| Finding | Cause | Fix |
| --- | --- | --- |
| `direct-feature-sums` was not detected. | The backend had its own copy of the comparison that the case edits. | It calls the original. |
| `unseeded-secret` failed another assertion than the expected one. | A constant secret already fails the renewal check in the child process, so the comparison between processes was never reached. | That edit is now `constant-secret`. `unseeded-secret` gives every process the same sequence of distinct keys. |
| No test checked that the new factors are independent or renewed. | The forgeries with cancelling errors had plain inputs, for which this backend has no secret. | There are two new tests, a new assertion, and five cases named `dalek-*`. |

`--dry-run`, which CI runs, shows only that an edit's text exists. It missed both stale cases.

### Fuzz targets

The targets had seeds of format 1 only. They did not decode snapshots, history pages, manifests, inventories or exports, and
`peer_messages` discarded every read. `exports` is a separate target, because an input can cost a whole audit.

A vote request of release 0.2 has no canonical encoding: the decoder ignores its goal, and its copies of the transaction's id and the
token's hash. The signature check recomputes the last two. The target exempts exactly those bytes.

Five defects were planted in a copy, to show that the new checks can fail:

| Defect | Found |
| --- | --- |
| A snapshot with a wrong state causes a panic. | After 774 inputs |
| An export with a wrong state causes a panic. | After 63 inputs |
| A census permits deletion with two holders too few. | Within 10 s |
| A history request for a huge round causes a panic. | 317 times in 180 s |
| A shard manifest may have stripes of any length. | After 2,843 inputs from the three manifest seeds alone, but not in 720,000 from the whole corpus with `-fork` |

The runs with `-fork`, which `run.sh` does not use, also missed the first two. The guess was that libFuzzer drops valid seeds that add no
coverage, but `-keep_seed=1` found nothing sooner. So 300 s for all formats of `binary_files` together is a shallow search.

The slot table of a pack and the trailer of a shard file are not fuzzed. They are private to `zkpot-node`, and come only from its own disk.
The records and manifests in them, which peers also send, are fuzzed.
