#!/usr/bin/env bash
# Runs each workload file once, in the order given, and prints one Markdown table row per run.
# Usage: scripts/measure-workloads.sh OUTPUT_DIRECTORY WORKLOAD_FILE...
# OUTPUT_DIRECTORY receives each run's summary and trace. ZKPOT_BENCH selects another binary.
set -euo pipefail
script_directory=$(dirname "$0")
binary=${ZKPOT_BENCH:-$script_directory/../target/release/zkpot-bench}
output_directory=${1:?expected OUTPUT_DIRECTORY and at least one WORKLOAD_FILE}
shift
mkdir -p "$output_directory"

exit_code=0
for workload in "$@"; do
  prefix=$output_directory/$(date +%Y%m%dT%H%M%S)-$(basename "$workload" .toml)
  "$binary" run "$workload" --json --require-receipts --trace "$prefix.jsonl" \
    > "$prefix.json" 2> "$prefix.log" || exit_code=1
  python3 "$script_directory/summarize_runs.py" "$prefix.json" || cat "$prefix.log" >&2
done
exit "$exit_code"
