#!/usr/bin/env bash
# Applies each patch to a scratch copy of the workspace, and fails unless the simulator's tests
# detect it. Arguments select patches; the default is all of them.
set -euo pipefail
mutant_directory=$(dirname "$(realpath "$0")")
(($#)) || set -- "$mutant_directory"/*.patch
mapfile -t patch_files < <(realpath "$@")

cd "$mutant_directory/../../.."
scratch_directory=$PWD/target/mutants
rm -rf "$scratch_directory/source"
mkdir -p "$scratch_directory/source"
cp -r .cargo Cargo.lock Cargo.toml crates "$scratch_directory/source"
cd "$scratch_directory/source"
export CARGO_TARGET_DIR=$scratch_directory/build CARGO_PROFILE_RELEASE_INCREMENTAL=true
export RUST_BACKTRACE=0

# Writes the output to the log named $1. A patch that does not compile ends the script.
run_tests() {
  local command=(cargo test --release -p zkpot-simulator --test simulator)
  "${command[@]}" --no-run &>"../$1.log" || { cat "../$1.log" >&2; exit 2; }
  # A counter that stays zero shows that code is missing, not that its absence does harm.
  # The long outages take most of the time, and no mutant needs them.
  "${command[@]}" -- --skip coverage_counter --skip outages:: &>"../$1.log"
}

run_tests unpatched || { echo "the tests fail without any patch; see $scratch_directory" >&2; exit 2; }
exit_status=0
for patch_file in "${patch_files[@]}"; do
  name=$(basename "$patch_file" .patch)
  patch --silent --strip 1 --no-backup-if-mismatch --input "$patch_file"
  if run_tests "$name"; then
    echo "$name: NOT DETECTED"
    exit_status=1
  else
    failed_count=$(grep -c '^test .* FAILED$' "../$name.log")
    violations=$(sed -n 's/^seed [0-9]* failed: \([A-Za-z]*\).*/\1/p' "../$name.log" | sort -u | xargs)
    echo "$name: detected by $failed_count tests; violations in random seeds: ${violations:-none}"
  fi
  patch --silent --strip 1 --no-backup-if-mismatch --reverse --input "$patch_file"
done
exit $exit_status
