#!/usr/bin/env bash
# Applies each patch to a scratch copy of the workspace, and fails unless the tests of the simulator,
# the replica or the submission machine detect it. Arguments select patches; the default is all of them.
set -euo pipefail
readonly MAX_JOB_COUNT=3
mutant_directory=$(dirname "$(realpath "$0")")
(($#)) || set -- "$mutant_directory"/*.patch
mapfile -t patch_files < <(realpath "$@")

cd "$mutant_directory/../../.."
scratch_directory=$PWD/target/mutants
rm -rf "$scratch_directory"/{source,results}
mkdir -p "$scratch_directory"/{source,results}
cp -r .cargo Cargo.lock Cargo.toml crates "$scratch_directory/source"
cd "$scratch_directory/source"
export CARGO_TARGET_DIR=$scratch_directory/build RUST_BACKTRACE=0
export CARGO_PROFILE_RELEASE_{INCREMENTAL=true,LTO=off,DEBUG=false,CODEGEN_UNITS=64}

# Builds the tests in the directory ../results/$1. A patch that does not compile ends the script.
build_tests() {
  local output
  output=$(cargo test --release -p zkpot-{simulator,consensus,submission} --test={simulator,scenarios,submission} --no-run 2>&1) ||
    { echo "$output" >&2; exit 2; }
  mkdir "../results/$1"
  sed -n 's/^ *Executable .*(\(.*\))$/\1/p' <<<"$output" | xargs cp --target-directory "../results/$1"
}

# A counter that stays zero shows that code is missing, not that its absence does harm. The models
# share no code with the protocol, and no mutant needs the long outages.
run_tests() {
  local program status=0
  for program in "../results/$1"/*; do
    "$program" --skip coverage_counter --skip model:: --skip outages:: &>>"../results/$1.log" || status=$?
  done
  rm -r "../results/$1"
  return $status
}

report_mutant() {
  local log_file=../results/$1.log violations
  if run_tests "$1"; then
    echo "$1: NOT DETECTED" | tee --append ../results/undetected
  else
    violations=$(sed -n 's/^seed [0-9]* failed: \([A-Za-z]*\).*/\1/p' "$log_file" | sort -u | xargs)
    echo "$1: detected by $(grep -c '^test .* FAILED$' "$log_file") tests; violations in random seeds: ${violations:-none}"
  fi
}

build_tests unpatched
run_tests unpatched || { echo "the tests fail without any patch; see $scratch_directory/results" >&2; exit 2; }
for patch_file in "${patch_files[@]}"; do
  name=$(basename "$patch_file" .patch)
  patch --silent --fuzz 0 --strip 1 --no-backup-if-mismatch --input "$patch_file"
  build_tests "$name"
  patch --silent --fuzz 0 --strip 1 --no-backup-if-mismatch --reverse --input "$patch_file"
  while (($(jobs -r | wc -l) >= MAX_JOB_COUNT)); do wait -n; done
  report_mutant "$name" &
done
wait
[[ ! -e ../results/undetected ]]
