#!/usr/bin/env bash
# Applies each patch to a scratch copy of the workspace, and fails unless the tests of the simulator,
# the replica or the submission machine detect it. Arguments select patches; the default is all of them.
# Most patches share one build (see combine_patches.py), and each runs until its first failing test.
set -euo pipefail
readonly THREAD_COUNT=2 MAX_JOB_COUNT=${JOB_COUNT:-$((($(nproc) + 1) / 2))}
mutant_directory=$(dirname "$(realpath "$0")")
(($#)) || set -- "$mutant_directory"/*.patch
mapfile -t patch_files < <(realpath "$@")

cd "$mutant_directory/../../.."
scratch_directory=$PWD/target/mutants
rm -rf "$scratch_directory"/{source,results}
mkdir -p "$scratch_directory"/{source,results}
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

# Prints the first test of the build $1 that fails with the mutant $2, starting with the cheapest tests.
# A counter that stays zero shows that code is missing, not that its absence does harm. The models
# share no code with the protocol, and no mutant needs the long outages.
find_failing_test() {
  local log_file=../results/$2.log stage program filters
  for stage in submission scenarios 'simulator --skip campaign:: --skip timelines::' 'simulator campaign::' 'simulator timelines::'; do
    read -r program filters <<<"$stage"
    # shellcheck disable=SC2086 # filters has several words.
    MUTANT=$2 RAYON_NUM_THREADS=$THREAD_COUNT RUSTC_BOOTSTRAP=1 "../results/$1/$program"-* $filters -Z unstable-options --fail-fast \
      --test-threads $THREAD_COUNT --skip coverage_counter --skip model:: --skip outages:: &>>"$log_file" && continue
    sed -n "s/^test \([^ ]*\) .*FAILED$/$program \1/p" "$log_file" | grep --max-count 1 . || echo "an abort of $program"
    return
  done
}

report_mutant() {
  local test_name
  test_name=$(find_failing_test "$1" "$2")
  if [[ $test_name ]]; then
    echo "$2: detected by $test_name"
  else
    echo "$2: NOT DETECTED" | tee --append ../results/undetected
  fi
}

start_mutant() {
  while (($(jobs -r | wc -l) >= MAX_JOB_COUNT)); do wait -n; done
  report_mutant "$@" &
}

separate_files=$("$mutant_directory/combine_patches.py" "${patch_files[@]}")
build_tests combined
[[ ! $(find_failing_test combined unpatched) ]] || { echo "the tests fail without any patch; see $scratch_directory/results" >&2; exit 2; }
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
