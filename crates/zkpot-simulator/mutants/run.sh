#!/usr/bin/env bash
# Applies each patch to a scratch copy of the workspace, and fails unless the tests of the simulator,
# the replica or the submission machine detect it. Arguments select patches; the default is all of them.
# Most patches share one build (see combine_patches.py), and each runs until its first failing test.
set -euo pipefail
readonly PROGRAMS=(simulator scenarios submission) THREAD_COUNT=2 MAX_JOB_COUNT=$((($(nproc) + 1) / 2))
mutant_directory=$(dirname "$(realpath "$0")")
(($#)) || set -- "$mutant_directory"/*.patch
mapfile -t patch_files < <(realpath "$@")

cd "$mutant_directory/../../.."
scratch_directory=$PWD/target/mutants
rm -rf "$scratch_directory"/{source,results}
mkdir -p "$scratch_directory"/{source,results,detections}
cp -r .cargo Cargo.lock Cargo.toml crates "$scratch_directory/source"
cd "$scratch_directory/source"
cp -r crates ../results/crates
export CARGO_TARGET_DIR=$scratch_directory/build RUST_BACKTRACE=0
export CARGO_PROFILE_RELEASE_{INCREMENTAL=true,LTO=off,DEBUG=false,CODEGEN_UNITS=64}

# Builds the tests in the directory ../results/$1. A patch that does not compile ends the script.
build_tests() {
  local output
  output=$(cargo test --release --package=zkpot-{simulator,consensus,submission} --test={simulator,scenarios,submission} --no-run 2>&1) ||
    { echo "$output" >&2; exit 2; }
  mkdir "../results/$1"
  sed -n 's/^ *Executable .*(\(.*\))$/\1/p' <<<"$output" | xargs cp --target-directory "../results/$1"
}

# Arguments: a build, a mutant, a test program, then its arguments. It ends at the first failure.
run_tests() {
  MUTANT=$2 RUSTC_BOOTSTRAP=1 "../results/$1/$3"-* -Z unstable-options --fail-fast --report-time "${@:4}"
}

# Prints the seconds, the program and the name of each test, and fails unless all pass without a mutant.
# A counter that stays zero shows that code is missing, not that its absence does harm. The models
# share no code with the protocol, and no mutant needs the long outages.
measure_tests() {
  local program
  for program in "${PROGRAMS[@]}"; do
    run_tests combined '' "$program" --skip coverage_counter --skip model:: --skip outages:: 2>&1 |
      tee --append ../results/unpatched.log | sed -n "s/^test \([^ ]*\) .* ok <\(.*\)s>$/\2 $program \1/p" || return
  done
}

# Prints each group of tests as a program and names: the test that last detected the mutant $1, then all by their time.
list_test_groups() {
  local range program
  cat "../detections/$1" 2>/dev/null || true
  for range in '0 0.1' '0.1 0.5' '0.5 2' '2 10' '10 1e9'; do
    for program in "${PROGRAMS[@]}"; do
      awk -v low="${range% *}" -v high="${range#* }" -v program="$program" \
        '$2 == program && low <= $1 && $1 < high { names = names " " $3 } END { if (names) print program names }' ../results/times
    done
  done
}

# Arguments: a build and a mutant.
report_mutant() {
  local log_file=../results/$2.log group test_name
  while read -r -a group; do
    RAYON_NUM_THREADS=$THREAD_COUNT run_tests "$1" "$2" "${group[@]}" --exact --test-threads $THREAD_COUNT </dev/null &>>"$log_file" && continue
    test_name=$(sed -n '/^test [^ ]* .*FAILED </ { s/^test \([^ ]*\).*/\1/p; q }' "$log_file")
    [[ ! $test_name ]] || echo "${group[0]} $test_name" >"../detections/$2"
    echo "$2: detected by ${group[0]} ${test_name:-as an abort}"
    return
  done < <(list_test_groups "$2")
  echo "$2: NOT DETECTED" | tee --append ../results/undetected
}

start_mutant() {
  while (($(jobs -r | wc -l) >= MAX_JOB_COUNT)); do wait -n; done
  report_mutant "$@" &
}

separate_files=$("$mutant_directory/combine_patches.py" "${patch_files[@]}")
build_tests combined
measure_tests >../results/times || { echo "the tests fail without any patch; see $scratch_directory/results" >&2; exit 2; }
for patch_file in "${patch_files[@]}"; do
  grep --quiet --line-regexp --fixed-strings "$patch_file" <<<"$separate_files" || start_mutant combined "$(basename "$patch_file" .patch)"
done

cp -r ../results/crates .
while read -r patch_file && [[ $patch_file ]]; do
  name=$(basename "$patch_file" .patch)
  patch --silent --fuzz 0 --strip 1 --no-backup-if-mismatch --input "$patch_file"
  build_tests "$name"
  patch --silent --fuzz 0 --strip 1 --no-backup-if-mismatch --reverse --input "$patch_file"
  start_mutant "$name" "$name"
done <<<"$separate_files"
wait
[[ ! -e ../results/undetected ]]
