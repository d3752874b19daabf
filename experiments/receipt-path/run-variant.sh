#!/bin/bash
# Usage: run-variant.sh BINARY WORKLOAD QUORUM_SIZE [SETTING=VALUE...]
# Runs a build with settings.patch once, and prints its latency and the time in each stage.
binary=$1 workload=$2 quorum_size=$3
shift 3
directory=$(mktemp -d -p "$HOME")
echo "== $*"
env RUST_LOG=info,stage=debug "$@" "$binary" run "$workload" --startup-seconds 5 \
    --trace "$directory/trace" --directory "$directory/run" 2>&1 |
    grep -E '^(round|error|violations +[1-9]|validator_cpu)' | tr -s ' '
python3 "$(dirname "$0")/summarize_stages.py" "$directory/trace" "$directory/run" "$quorum_size" 2>/dev/null
rm -rf "$directory"
