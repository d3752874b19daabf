#!/usr/bin/env bash
# Usage: tests/promises/check_all.sh SEED [LOG_DIRECTORY]
# Records histories of real processes under load and faults, and checks them against every promise of
# journal/promise-check-0.5.md. It takes about 15 minutes on six idle cores. It needs a release build, root, and
# what tests/faults/checker/README.md lists. With ZKPOT_OLD_BINARY, it also upgrades that release under faults.
set -euo pipefail
cd "$(dirname "$0")/../.."
seed=$((2 * ${1:?expected a seed}))
log_directory=${2:-$(mktemp --directory)}
mkdir -p "$log_directory"
export PYTHONPATH=$PWD/tests
zkpot=target/release/zkpot

# Arguments: a name, then the command.
run_part() {
  local log_file=$log_directory/$1.log start_seconds=$SECONDS result=passed
  "${@:2}" &>"$log_file" || result=FAILED
  echo "$result $1 in $((SECONDS - start_seconds)) s; see $log_file"
}

# Arguments: a name, an offset of the seed, then options. An odd offset gives rolling holdouts.
run_black_box() {
  run_part "$1" python3 tests/faults/checker/check_promises.py $zkpot --seed $((seed + $2)) --seconds 72 "${@:3}"
}

run_workload() { run_part "$(basename "$1" .toml)" env SEED=$seed tests/promises/run.sh "$1"; }

run_black_boxes() {
  run_black_box all-faults 0
  run_black_box lying-peers 1 --faulty-peers 2
  run_black_box relaying-processor 2 --latency-ms 60 --processor-mbit-s 8 --hosted-banks 24 --relaying-banks 0 --faulty-peers 1
  run_black_box distant-banks 2 --latency-ms 60 --faults kill pause wipe
  run_black_box partitions 3 --faults partition cut_inbound cut_outbound isolate
}

# These have fixed ports, so they run one at a time. Each black-box run has its own network namespace.
run_workloads() {
  run_workload tests/promises/workloads/relays.toml
  run_workload tests/promises/workloads/processors.toml
  run_workload tests/promises/workloads/changes.toml
  run_workload workloads/membership-small.toml
  run_part malformed-batches python3 tests/faults/checker/check_malformed_batches.py $zkpot --seed $seed
  run_part overlapping-processors python3 tests/faults/clients/check_overlapping_processors.py $zkpot --seed $seed
  [[ ! ${ZKPOT_OLD_BINARY:-} ]] || run_black_box upgrade 4 --old-binary "$ZKPOT_OLD_BINARY"
}

{
  run_black_boxes &
  run_workloads
  wait
} | tee "$log_directory/summary.txt"
! grep --quiet ^FAILED "$log_directory/summary.txt"
