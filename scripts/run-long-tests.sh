#!/usr/bin/env bash
# Usage: scripts/run-long-tests.sh [PART...]
# Runs every test that .ci/run does not, before a release. The default is all parts, one after the
# other. SEED_COUNT and FUZZ_SECONDS set their length. See docs/testing.md.
set -euo pipefail
cd "$(dirname "$0")/.."
readonly PARTS=(ignored workloads promises commands faults upgrade libraries campaign rules verifier fuzz release)
export PYTHONPATH=$PWD/tests
seed_count=${SEED_COUNT:-1000000}
(($#)) || set -- "${PARTS[@]}"

# The skipped tests need other programs or data, and their checks in .ci/checks provide those.
run_ignored() {
  cargo test --release --workspace --no-fail-fast --lib --bins --tests -- --ignored --nocapture --test-threads 1 \
    --skip card_data --skip memcheck:: --skip proxy:: --skip terminal:: --skip token::
}

run_workloads() {
  local file options status=0
  for file in workloads/*.toml; do
    grep '^#.*Needs ' "$file" --with-filename && continue
    options=(--require-receipts)
    grep --quiet '^#.*count as missing' "$file" && options=()
    target/release/zkpot-bench run "$file" "${options[@]}" || { echo "$file failed" && status=1; }
  done
  return "$status"
}

run_promises() { tests/promises/run.sh; }

run_commands() {
  local directory
  directory=$(mktemp --directory)
  python3 tests/promises/check_commands.py target/release/zkpot "$directory/run" "$RANDOM" && rm -r "$directory" &&
    python3 tests/faults/members/check_stolen_keys.py target/release/zkpot
}

run_faults() {
  local script status=0
  for script in tests/faults/checker/check_{promises,recovery}.py; do
    python3 "$script" target/release/zkpot --seed "$RANDOM" || status=1
  done
  for script in tests/faults/old_logs/{frame,missing,proof}_*.py tests/faults/clients/silent_*.py; do
    python3 "$script" target/release/zkpot || status=1
  done
  ZKPOT_LONG_TESTS=1 .ci/checks/known-bugs.sh || status=1
  return "$status"
}

run_upgrade() {
  local old_binary
  old_binary=$(scripts/build-old-release.sh) && scripts/check_upgrade.py --old "$old_binary" &&
    scripts/check_upgrade.py --old "$old_binary" --rolling
}

run_libraries() { .ci/checks/library-releases.sh --newest; }

run_campaign() {
  target/release/zkpot-simulator run --seeds "$seed_count" &&
    target/release/zkpot-simulator run --seeds $((seed_count / 1000)) --validators 31
}

run_rules() { crates/zkpot-simulator/mutants/run.sh; }
run_verifier() { crates/zkpot-proof/mutants/run.sh; }
run_fuzz() { fuzz/run.sh "${FUZZ_SECONDS:-600}"; }
run_release() { scripts/build-release.sh && scripts/check-wheel.sh "$(ls -t dist/*.whl | head -n 1)"; }

for name in "$@"; do
  [[ " ${PARTS[*]} " == *" $name "* ]] || { echo "unknown part '$name', expected one of: ${PARTS[*]}" >&2; exit 2; }
done
failed_names=()
for name in "$@"; do
  # The part `release` replaces the binaries with ones of other features.
  cargo build --quiet --release --locked --workspace
  "run_$name" || failed_names+=("$name")
done
echo "failed parts: ${failed_names[*]:-none}"
((${#failed_names[@]} == 0))
