#!/usr/bin/env bash
# Usage: run_pinned.sh CORES zkpot-bench run WORKLOAD...
# Runs the command, and restricts the validators that it starts to CORES, a list for taskset.
set -euo pipefail
cores=$1
shift
"$@" &
runner_id=$!
while kill -0 "$runner_id" 2>/dev/null; do
  for validator_id in $(pgrep --parent "$runner_id"); do
    taskset --all-tasks --pid --cpu-list "$cores" "$validator_id" &>/dev/null || true
  done
  sleep 1
done
wait "$runner_id"
