#!/usr/bin/env bash
# Checks with memcheck that no branch or address depends on the verifier's secrets, on AVX2 and on
# curve25519-dalek. Valgrind cannot run AVX-512, so those kernels get a timing test, which detects
# secret-dependent work but not a secret address within the L1 cache.
set -euo pipefail
cd "$(dirname "$0")/../.."

.ci/install-packages valgrind
test_binary=$(cargo test --release --workspace --lib --no-run 2>&1 | grep -oE '[^(]*/zkpot_proof-[0-9a-f]+')

readonly LEAK_STATUS=42

# Arguments: the expected exit status and the name of a test in the module `memcheck`.
run_memcheck() {
  local expected_status=$1 test_name=$2 status=0 output
  output=$(valgrind --quiet --error-exitcode=$LEAK_STATUS "$test_binary" --ignored "memcheck::$test_name" 2>&1) || status=$?
  if [[ $status != "$expected_status" || $output != *"1 passed"* ]]; then
    echo "$output"
    echo "$test_name exited with status $status under memcheck, expected $expected_status and one passed test" >&2
    return 1
  fi
  echo "memcheck: $test_name"
}

run_memcheck 0 verifies_without_a_secret_branch_or_address &
process_ids=($!)
for test_name in leaks_the_feature_key leaks_a_{vector,dalek}_{projection,table_key}; do
  run_memcheck $LEAK_STATUS "$test_name" &
  process_ids+=($!)
done
.ci/run-tests --test constant_time -- --ignored --nocapture
for process_id in "${process_ids[@]}"; do
  wait "$process_id"
done
