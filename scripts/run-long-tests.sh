#!/usr/bin/env bash
# Usage: scripts/run-long-tests.sh [campaign] [rules] [verifier] [fuzz] [memory]
# Runs the tests that are too long for .ci/run; the default is all five. SEED_COUNT and FUZZ_SECONDS
# set their length. See docs/testing.md.
set -euo pipefail
cd "$(dirname "$0")/.."
seed_count=${SEED_COUNT:-1000000}
(($#)) || set -- campaign rules verifier fuzz memory

run_campaign() {
  cargo run --release -p zkpot-simulator -- run --seeds "$seed_count" &&
    cargo run --release -p zkpot-simulator -- run --seeds $((seed_count / 1000)) --validators 31
}
run_rules() { crates/zkpot-simulator/mutants/run.sh; }
run_verifier() { experiments/weakened-verifier/run.sh; }
run_memory() { cargo test --release --workspace --test benchmark_memory -- --ignored --nocapture; }
run_fuzz() { fuzz/run.sh "${FUZZ_SECONDS:-600}"; }

for name in "$@"; do
  declare -F "run_$name" >/dev/null || { echo "unknown test '$name', expected campaign, rules, verifier, fuzz or memory" >&2; exit 2; }
done
failed_names=()
for name in "$@"; do
  "run_$name" || failed_names+=("$name")
done
echo "failed: ${failed_names[*]:-none}"
((${#failed_names[@]} == 0))
