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

process_ids=()

# Prints the output of a command at once, so that concurrent commands do not mix their lines.
run_buffered() {
  local output status=0
  output=$("$@") || status=$?
  echo "$output"
  return $status
}
export -f run_buffered

# Starts all test executables of a crate at once, because each ends with a few long tests.
# Arguments: the crate, and options for each executable.
start_tests() {
  local crate_executables
  crate_executables=$(grep "^$1 " <<<"$executables" | cut -d ' ' -f 2-)
  (
    cd "crates/$1"
    xargs -P 0 -I {} bash -c 'run_buffered "$@"' _ {} --quiet "${@:2}" <<<"$crate_executables" |
      ../../.ci/require-passed-test
  ) &
  process_ids+=($!)
}

for value in avx512 1; do
  ZKPOT_DISABLE_SIMD=$value start_tests zkpot-simd
  ZKPOT_DISABLE_SIMD=$value start_tests zkpot-proof
  ZKPOT_DISABLE_SIMD=$value start_tests zkpot-node signatures::
done
for process_id in "${process_ids[@]}"; do
  wait "$process_id"
done
cargo test -p zkpot-simd --lib --tests
