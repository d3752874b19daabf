#!/usr/bin/env bash
# Removes one rule at a time from a temporary copy of the proof system, and checks that the forgery
# which targets that rule is then accepted. Arguments select cases by name; the default is all.
# With --dry-run, it only checks that every edit still applies.
set -euo pipefail
cd "$(dirname "$0")/../../.."
copy_directory=$(mktemp -d)
trap 'rm -rf "$copy_directory"' EXIT
tar -c --exclude=target .cargo Cargo.toml Cargo.lock crates docs | tar -x -C "$copy_directory"
source_directory=$PWD/crates/zkpot-proof/src
cd "$copy_directory/crates/zkpot-proof/src"
# With thin LTO, each edit would recompile most of the crate.
export CARGO_PROFILE_DEV_LTO=off CARGO_PROFILE_DEV_DEBUG=0
is_dry_run=false
if [[ ${1:-} == --dry-run ]]; then
  is_dry_run=true
  shift
fi
selected_names=" $* "
failure_count=0

# Arguments: a name, a test, a pattern for the test's failure, then triples of a file, a text in it
# and the replacement of that text. The test is in `test_target`, by default the library.
run_case() {
  local name=$1 test_name=$2 pattern=$3 edited_files=() text output
  [[ $selected_names == "  " || $selected_names == *" $name "* ]] || return 0
  for ((index = 4; index <= $#; index += 3)); do
    local file=${*:index:1} original=${*:index+1:1} replacement=${*:index+2:1}
    text=$(<"$file")
    [[ $text == *"$original"* ]] || { echo "$name: $file does not contain '$original'"; exit 2; }
    printf '%s\n' "${text/"$original"/"$replacement"}" >"$file"
    edited_files+=("$file")
  done
  $is_dry_run || output=$(cargo test -p zkpot-proof "${test_target:---lib}" "$test_name" 2>&1) || true
  # The test must fail for each proof version that has it.
  if $is_dry_run; then
    echo "$name: applies"
  elif grep -qE "$pattern" <<<"$output" && grep -qE "^test result: FAILED. ${passed_count:-0} passed" <<<"$output"; then
    echo "$name: detected by $test_name"
  else
    echo "$name: NOT DETECTED by $test_name"
    tail -n 30 <<<"$output"
    failure_count=$((failure_count + 1))
  fi
  for file in "${edited_files[@]}"; do cp "$source_directory/$file" "$file"; done
}

accepted='^ +left: [[(]?(Ok\(\(\)\)(, )?)+(true|false)?[])]?$'
accepted_by_dalek='^ +right: Ok\(\(\)\)$'
failed='^test result: FAILED'
zero='crate::field::ZERO'
reduction=verifier/reduction.rs
sumcheck=verifier/sumcheck.rs
vector=verifier/backend/vector.rs
feature_key=verifier/backend/feature_key.rs
simd=../../zkpot-simd/src
no_self_test=(self_test.rs '&& run_self_test().is_ok()' '')

# The constraints. The prover shares them, so it follows the weakened verifier.
no_range_check=(
  "$reduction" '= [evaluate_eq' "= [$zero * evaluate_eq"
  prover/lane_rounds.rs 'range_rounds.compute_round(&point)' "range_rounds.compute_round(&point) * $zero"
  prover/sample_rounds.rs 'let lane_eq = ' "let lane_eq = $zero * "
  prover/plane_rounds.rs 'eq_line * range' "eq_line * range * $zero"
)
run_case parameter-range rejects_parameters_out_of_range "$accepted" "${no_range_check[@]}"
run_case quotient-range rejects_other_quotients "$accepted" "${no_range_check[@]}"
run_case unique-digits rejects_digits_of_a_value_plus "$accepted" "${no_range_check[@]}"
run_case padding-lanes rejects_labels_in_padding_lanes "$accepted" constraints.rs \
  'add_hidden_values(layer, &lane_weights)' \
  'add_hidden_values(layer, &[unit_weights, &vec![ZERO; lane_count - unit_weights.len()]].concat())'
run_case group-weights rejects_errors_that_cancel_across_groups "$accepted" constraints.rs \
  'take(lane_count).collect()' 'take(16).collect::<Vec<_>>().repeat(lane_count / 16)'
run_case count-weights false_tables::rejects_false_counts "$accepted" constraints.rs \
  'label_weights = take_array(&mut equation_weights)' 'label_weights = [equation_weights.next().unwrap(); 2]'
run_case class-totals rejects_false_counts_of_negative '^Ok\(\(\)\)$' verifier/mod.rs \
  'self.check_statement(statement)?;' ''

# The recorded equations.
for case in \
  "round-equation rejects_error_in_each_round $sumcheck self.relation.require_equal(sum" \
  "factor-equation rejects_false_masked_factors $sumcheck self.relation.require_equal(masked_value" \
  "range-equation rejects_false_range_value $reduction self.relation.require_equal(evaluate_polynomial(range" \
  "gate-equation rejects_false_sum_of_products $reduction self.relation.require_equal(evaluate_polynomial(&gate" \
  "last-equation rejects_error_in_the_last_equation $sumcheck self.relation.require_equal(claim"; do
  read -r name test_name file call <<<"$case"
  run_case "$name" "$test_name" "$accepted" "$file" "$call" "(|_, _| ())(${call#*(}"
done
run_case table-opening rejects_sumcheck_on_another_table "$accepted" \
  "$sumcheck" 'digit * -ONE' "digit * $zero" \
  matrix.rs 'plane_eq[run[0].0] *' "$zero * plane_eq[run[0].0] *"

# The challenges.
run_case beta rejects_false_gate_weights "$accepted" \
  "$reduction" 'let beta = ' "let beta = $zero * " \
  prover/lane_rounds.rs 'let beta = ' "let beta = $zero * "
run_case gamma rejects_false_gate_signs "$accepted" \
  "$reduction" 'let gamma = ' "let gamma = $zero * " \
  prover/sample_rounds.rs 'gamma: channel.' "gamma: $zero * channel."
run_case rho rejects_message_that_changes "$accepted" \
  "$sumcheck" 'let [message_weights' 'let rho = ONE; let [message_weights'
run_case xi rejects_cross_term_that_changes "$accepted" \
  verifier/opening.rs 'let mut inverses' 'let xi = ONE; let mut inverses' \
  prover/opening.rs 'let x_inverse' 'let xi = crate::field::ONE; let x_inverse' \
  prover/table_opening.rs 'let x_inverse' 'let xi = crate::field::ONE; let x_inverse'
run_case absorbed-elements rejects_each_point_solved "$accepted" transcript.rs 'self.0.update(elements.as_flattened());' ''
run_case absorbed-statement each_field_of_the_statement "$failed" \
  transcript.rs 'chain_update(encoding)' 'chain_update(encode_value(context))'
run_case absorbed-benchmark each_part_of_the_benchmark "$failed" \
  transcript.rs 'instance.benchmark.get_digest()' 'instance.benchmark.get_schema().get_digest()'

# The model commitment.
hashed='(bank_id, shape, schema_digest)'
run_case hashed-architecture under_another_architecture "$accepted" statement.rs "$hashed" '(bank_id, schema_digest)'
run_case hashed-bank under_another_bank_or_schema "$accepted" statement.rs "$hashed" '(shape, schema_digest)'
run_case hashed-schema under_another_bank_or_schema "$accepted" statement.rs "$hashed" '(bank_id, shape)'
run_case hashed-rows rejects_change_to_each_model_row "$accepted" statement.rs 'model_rows.iter()' 'model_rows.iter().take(2)'

# The hint.
draw_seeds='fill_secret(&mut seeds);'
run_case last-hint-point rejects_false_hint_at_each_index "$accepted_by_dalek" verifier/backend/dalek.rs \
  'multiscalar_mul(&secret, points)' 'multiscalar_mul(&secret[..63], &points[..63])' verifier/backend/dalek.rs \
  '(&secret, (0..secret.len())' '(&secret[..63], (0..63)' verifier/backend/dalek.rs \
  'multiscalar_mul(secret, points)' 'multiscalar_mul(&secret[..63], &points[..63])'
run_case last-hint-chunk rejects_false_hint_at_each_index "$accepted" "${no_self_test[@]}" "$simd/curve/secret.rs" \
  'self.seeds.iter()' 'self.seeds[..56].iter()' "$simd/curve/secret.rs" 'self.seeds.chunks' 'self.seeds[..56].chunks' \
  "$simd/curve/secret.rs" '.zip(self.seeds);' '.zip(&self.seeds[..56]);'
run_case independent-seeds rejects_false_hint_whose_changes_cancel "$accepted" \
  verifier/hint.rs "$draw_seeds" "$draw_seeds seeds = [seeds[0]; HINT_BLOCK_LENGTH];"
passed_count=2 run_case block-factors rejects_false_hint_whose_changes_cancel "$accepted" \
  verifier/factor.rs 'once(Factor::create_one())' 'repeat_with(Factor::create_one).take(2)'
run_case constant-secret secret_of_one_process 'left != right' \
  verifier/secret.rs 'getrandom::fill(bytes)' 'Some(bytes.iter_mut().zip(0..).for_each(|(b, i)| *b = (i % 251) as u8))'
# Each key differs from the previous one, but every process generates the same keys.
run_case unseeded-secret secret_of_one_process 'left: \[\[true' verifier/hint.rs "$draw_seeds" \
  'static KEY_COUNT: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
  let key_index = KEY_COUNT.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
  let mut rng = <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(key_index);
  seeds.fill_with(|| rand::RngExt::random(&mut rng));'
run_case hint-renewal secret_of_one_process 'left: \[\[true' verifier/hint.rs 'key.store(key' 'drop(key'

# The feature sums.
draw_factors='fill_secret(&mut factors);'
run_case feature-sums rejects_false_sum_of_each_feature "$accepted" \
  "$reduction" 'if !sums.are_feature' 'if false && !sums.are_feature'
run_case last-feature-sum rejects_false_sum_of_each_feature "$accepted" \
  "$feature_key" "$draw_factors" "$draw_factors *factors.last_mut().unwrap() = 0;"
run_case direct-feature-sums rejects_false_sum_of_each_feature "$accepted_by_dalek" \
  benchmark_sums.rs 'sum_features(options, point) == sums' 'sum_features(options, point)[1..] == sums[1..]'
run_case independent-factors rejects_false_sums_whose_changes_cancel "$accepted" \
  "$feature_key" "$draw_factors" "$draw_factors factors = vec![factors[0]; factors.len()];"
run_case feature-renewal secret_of_one_process 'left != right' verifier/secret.rs 'self.store(self.load()' 'drop(self.load()'
run_case every-projection rejects_false_sum_at_each_end "$accepted" \
  "$feature_key" 'is_correct &= ' 'is_correct = '
run_case wide-feature-sums rejects_false_sum_at_each_end "$accepted" \
  "$feature_key" 'low.are_limb_values_correct' 'true || low.are_limb_values_correct'

# The feature sums of the reference backend, on inputs that are not plain.
dalek_sums=verifier/backend/dalek_sums.rs
run_case dalek-feature-sums rejects_false_sum_at_each_end "$accepted_by_dalek" \
  "$dalek_sums" 'declassify_verdict(products' 'true || declassify_verdict(products'
run_case dalek-last-feature-sum rejects_false_sum_at_each_end "$accepted_by_dalek" \
  "$dalek_sums" "$draw_factors" "$draw_factors *factors.last_mut().unwrap() = 0;"
run_case dalek-independent-factors rejects_false_table_sums "$accepted_by_dalek" \
  "$dalek_sums" "$draw_factors" "$draw_factors factors[1] = factors[0];"
run_case dalek-independent-groups rejects_false_table_sums "$accepted_by_dalek" \
  "$dalek_sums" "$draw_factors" "$draw_factors factors[0] = 1;"
run_case dalek-renewal secret_of_one_process 'left != right' verifier/mod.rs \
  'ProjectedBenchmark::new(Arc::clone(&benchmark)).register_key()' \
  'Arc::new(Renewable::new(ProjectedBenchmark::new(Arc::clone(&benchmark))))'

# Batches.
run_case batch-factors rejects_two_proofs_whose_errors_cancel "$accepted" \
  verifier/factor.rs 'Factor::sample(&mut rng)' 'Factor::create_one()'
run_case second-part finds_any_number_of_invalid_proofs "$accepted" \
  verifier/batch.rs 'sum - first_sum' 'sum - sum'

# The point decoder. The self-test of every process must detect each missing check.
for case in \
  'even-encoding|low % 2 == 0 &&|' \
  'canonical-encoding|(u128::MAX >> 1, u128::MAX - 18)|(1 << 127, 0)' \
  'bit-255|(high, low) <|(high << 1 >> 1, low) <' \
  'square-root|= was_square &|= (u8::MAX >> (8 - W::LANE_COUNT)) &' \
  'nonnegative-t|& !t.find_negative_lanes()|' \
  'nonzero-y|& !y.find_zero_lanes()|'; do
  IFS='|' read -r name original replacement <<<"$case"
  run_case "$name" self_test_passes 'KernelMismatch\("point decoding"\)' "$simd/curve/decoding.rs" "$original" "$replacement"
done

# Zero knowledge.
run_case point-blinding each_element_has_its_own_mask "$failed" \
  prover/channel.rs 'let blinding = self.sample_mask()' "let blinding = $zero * self.sample_mask()"
run_case factor-masks each_element_has_its_own_mask "$failed" \
  prover/plane_rounds.rs '|_| channel.sample_mask()' "|_| $zero * channel.sample_mask()"
run_case model-blinding seed_shared_by_two_models "$failed" \
  prover/mod.rs '&(bank_id, model)' '&(bank_id, model.blinding_seed)'

# Forests: the recorded equations.
forest=verifier/forest_reduction.rs
shared=verifier/shared_factor_reduction.rs
forms=forest/digit_forms.rs
digit_rounds=prover/forest/digit_rounds.rs
for case in 'level middle' 'sample product * sample' 'bit cell_weight' 'leaf product * tree' 'slot value' 'digit Affine'; do
  run_case "forest-${case%% *}-equation" forest::false_sumchecks::rejects_error_in_each_recorded "$accepted" \
    "$forest" "sumcheck.require_summand(${case#* }" "drop(${case#* }"
done
run_case forest-result-equation rejects_error_in_each_recorded "$accepted" \
  "$sumcheck" 'self.relation.require_equal(value' '(|_, _| ())(value'
run_case forest-code-bits forest::false_tables::rejects_forest_inference_on_another_code "$accepted" \
  "$forest" 'sumcheck.require_summand(cell_weight' 'drop(cell_weight'
run_case forest-table-opening rejects_digit_sumcheck_on_another "$accepted" \
  "$sumcheck" 'digit * -ONE' "digit * $zero" \
  matrix.rs 'plane_eq[run[0].0] *' "$zero * plane_eq[run[0].0] *"

# Forests: the constraints.
no_forest_range_check=(
  "$shared" '[evaluate_eq(&sigma' "[$zero * evaluate_eq(&sigma"
  "$forest" '[evaluate_eq(&sigma' "[$zero * evaluate_eq(&sigma"
  "$digit_rounds" '* evaluate_eq(&sigma' "* $zero * evaluate_eq(&sigma"
)
run_case forest-margin-range rejects_other_sign_with "$accepted" "${no_forest_range_check[@]}"
run_case forest-sign-range rejects_tripled_sign_out_of "$accepted" "${no_forest_range_check[@]}"
run_case forest-model-range rejects_model_digits_out_of "$accepted" "${no_forest_range_check[@]}"
run_case forest-tripled-sign twice_by_a_sign_of_two "$accepted" \
  "$forms" 'let mut margin_weights' 'let triple_weight = ZERO; let mut margin_weights'
run_case forest-margins rejects_false_margin_of "$accepted" \
  "$forms" 'let mut margin_weights' 'let margin_weight = ZERO; let mut margin_weights'
run_case forest-levels forest::false_tables::rejects_change_to_each_array "$accepted" \
  "$forms" 'let levels = ' 'let scale = ZERO * scale; let levels = '
run_case forest-padding-rows rejects_padding_row_that "$accepted" \
  "$forms" 'sum_eq_prefix(row_point, layout.sample_count)' ONE \
  "$digit_rounds" 'get_labels().iter()' 'get_labels().iter().chain(&[false; 512]).take(512)' \
  "$digit_rounds" 'build_margin_term(label_weights, sign_lane)' \
  'LinearTerm { runs: vec![SampleRun { first_sample: 0, weight_range: 0..512, scale: ONE }], ..build_margin_term(label_weights, sign_lane) }'

# Forests: the challenges.
one_half='ONE / (ONE + ONE)'
run_case forest-tau margins_whose_errors_cancel_across "$accepted" \
  "$shared" 'let margin_sum = sumcheck' "challenges.tau.fill($one_half); let margin_sum = sumcheck" \
  prover/forest/v3/mod.rs 'let challenges = ' "use crate::field::ONE; let tau = vec![$one_half; tau.len()]; let challenges = " \
  "$forest" 'let mut margin_sum' "challenges.tau.fill($one_half); let mut margin_sum" \
  prover/forest/mod.rs 'let row_weights' "use crate::field::ONE; let tau = vec![$one_half; tau.len()]; let row_weights"
run_case forest-gamma rejects_false_factors_whose "$accepted" \
  "$shared" 'let constant = ' 'challenges.gamma = ONE; let constant = ' \
  prover/forest/v3/code_rounds.rs 'let level_weights' 'challenges.gamma = crate::field::ONE; let level_weights' \
  "$forest" 'let weights = iter_powers' 'challenges.gamma = ONE; let weights = iter_powers' \
  prover/forest/code_rounds.rs 'let build_tables' 'challenges.gamma = ONE; let build_tables'
no_beta=("$forms" 'iter_powers(beta)' 'iter_powers(ONE + ZERO * beta)')
run_case forest-beta-inputs rejects_false_inputs_whose "$accepted" "${no_beta[@]}"
run_case forest-beta-counts rejects_forest_with_false_counts "$accepted" "${no_beta[@]}"
run_case forest-beta-sign whose_error_cancels_that_of "$accepted" "${no_beta[@]}"

# Forests: the commitment, and zero knowledge.
run_case forest-hashed-shape forest_rows_under_another_shape "$accepted" statement.rs "$hashed" '(bank_id, schema_digest)'
run_case forest-hashed-bank forest_rows_under_another_bank "$accepted" statement.rs "$hashed" '(shape, schema_digest)'
run_case forest-hashed-schema forest_rows_under_another_schema "$accepted" statement.rs "$hashed" '(bank_id, shape)'
run_case forest-hashed-rows the_last_forest_row "$accepted" statement.rs 'model_rows.iter()' 'model_rows.iter().take(3)'
run_case forest-input-masks of_a_forest_has_its_own_mask "$failed" \
  prover/forest/rounds.rs '|_| channel.sample_mask()' '|_| ZERO * channel.sample_mask()'

# Version 3: the forests' equations and claims.
for case in 'middle middle' 'leading merged'; do
  run_case "v3-level-${case%% *}" v3::false_levels "$accepted" \
    "$shared" "sumcheck.require_summand(${case#* }" "drop(${case#* }"
done
run_case v3-level-constant v3::false_levels "$accepted" \
  "$shared" 'sumcheck.relation.require_equal(constant_part' '(|_, _| ())(constant_part'
for case in 'sample multiply_inputs' 'code histogram_value' 'indicator cell_weight' 'leaf product' 'slot value' 'digit Affine'; do
  run_case "v3-${case%% *}-equation" v3::false_sumchecks::rejects_error_in_each_recorded "$accepted" \
    "$shared" "sumcheck.require_summand(${case#* }" "drop(${case#* }"
done
run_case v3-zero-norm rejects_each_challenge_with_a_zero_norm '^ +left: Ok' "$shared" '(product != ZERO)' true
run_case v3-delta rejects_leaf_factors_whose "$accepted" \
  "$shared" 'let constant_sum = sumcheck' 'challenges.delta = ONE; let constant_sum = sumcheck' \
  prover/forest/v3/model_rounds.rs 'delta = channel.draw_challenge();' \
  'delta = channel.draw_challenge(); challenges.delta = crate::field::ONE;'
run_case v3-constant-form rejects_false_constant_sum "$accepted" forest/shared_factors.rs \
  '&self.leaf_point, &mut powers)' "&self.leaf_point, powers.by_ref().zip([ONE, $zero]).map(|(a, b)| a * b))"
run_case v3-path-form v3::false_sumchecks::rejects_each_false_input "$accepted" forest/shared_factors.rs \
  '&path_point.concat(), &mut powers)' "&path_point.concat(), powers.by_ref().map(|a| $zero * a))"

# Version 3: the stated values.
run_case v3-digit-factors rejects_each_false_digit_factor "$accepted" "$shared" '(kappa, ZERO)' '(ZERO, ZERO)'
run_case v3-label-sum label_sum "$accepted" \
  "$sumcheck" 'let mut series_weights' 'let label_weight = ZERO; let mut series_weights'
run_case v3-input-total rejects_false_input_total "$accepted" \
  "$reduction" '|weight| kappa + ' '|weight| ' "$reduction" 'kappa * input_total + ' ''
run_case v3-input-terms rejects_false_input_terms "$accepted" \
  "$reduction" 'kappa + square * weight' 'kappa + ZERO * weight' "$reduction" ' + square * input_sum' ''
run_case v3-kappa whose_errors_cancel_without_kappa "$accepted" \
  "$reduction" 'let square' 'let kappa = crate::field::ONE; let square' \
  "$shared" 'let (mut power' 'let kappa = ONE; let (mut power'
run_case v3-kappa-order rejects_stated_values_chosen_for "$accepted" \
  verifier/reader.rs '    transcript: Transcript,' '    pub transcript: Transcript,' \
  "$reduction" 'let (mut input_sum' 'let early = sumcheck.reader.transcript.clone().draw_challenge(); let (mut input_sum' \
  "$reduction" 'let square' 'let kappa = early; let square'

# Version 3: the benchmark's table.
table_check=benchmark_table/check.rs
decoded='unwrap_err\(\)` on an `Ok`'
run_case v3-table-hint rejects_opening_of_the_table_of_other_rows "$accepted" \
  verifier/batch.rs '-factor.get_value()' "$zero * factor.get_value()" verifier/batch.rs '&key.seeds, &blocks' '&key.seeds, &blocks[..0]'
run_case v3-dalek-table dalek_refuses_a_false_table "$accepted" verifier/mod.rs \
  'check_table(&hint.table).map_err(VerifyError::Table)?;' ''
test_target=--test=benchmark_tables
run_case v3-table-digest table_of_another_benchmark_is_refused "$accepted" \
  benchmark_table/mod.rs '(actual == expected)' true
run_case v3-table-rows decoding_accepts_a_table_only_if "$decoded" "$table_check" '!holds(' 'false && !holds('
run_case v3-equal-series decoding_of_several_tables "$accepted" "$table_check" ' == Some(rows)' '.is_some()'
run_case v3-wide-series decoding_of_several_tables "$accepted" "$table_check" '.is_some_and(is_multiple)' '.is_some()'

((failure_count == 0))
