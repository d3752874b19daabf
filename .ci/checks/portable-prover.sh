#!/usr/bin/env bash
# Runs the tests of vector arithmetic on the slower backends, which a processor with AVX-512 IFMA
# would not select, and the kernel tests in the dev profile, where a limb overflow panics.
set -euo pipefail
cd "$(dirname "$0")/../.."

# `-p` would compile the kernels again, so this selects among the workspace's test executables.
executables=$(cargo test --release --workspace --no-run --message-format json | python3 -c '
import json, os, sys
for message in map(json.loads, sys.stdin):
    if message.get("executable") and message["profile"]["test"]:
        print(os.path.basename(os.path.dirname(message["manifest_path"])), message["executable"])')

# Arguments: a crate, and options for each of its test executables.
run_tests() {
  local crate_executables executable
  crate_executables=$(grep "^$1 " <<<"$executables" | cut -d ' ' -f 2-)
  while read -r executable; do
    (cd "crates/$1" && "$executable" --quiet "${@:2}" </dev/null)
  done <<<"$crate_executables" | .ci/require-passed-test
}

process_ids=()
for value in avx512 1; do
  (
    export ZKPOT_DISABLE_SIMD=$value
    run_tests zkpot-simd
    run_tests zkpot-proof
    run_tests zkpot-node signatures::
  ) &
  process_ids+=($!)
done
for process_id in "${process_ids[@]}"; do
  wait "$process_id"
done
cargo test -p zkpot-simd --lib --tests
