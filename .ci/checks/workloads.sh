#!/usr/bin/env bash
# Runs every kind of fault on 31 validator processes, and checks the history with both checkers. At the
# same time it runs rolling holdouts, trees, real TCP, and a small workload as two hosts and three load generators would.
set -euo pipefail
cd "$(dirname "$0")/../.."

source .ci/activate-tools
bench=target/release/zkpot-bench
directory=$(mktemp --directory)
host_process_ids=()
trap 'kill "${host_process_ids[@]}"; wait; rm -r "$directory"' EXIT

cluster=(workloads/smoke.toml --hosts 127.0.0.2,127.0.0.3 --first-port 9000)
$bench prepare workloads/smoke.toml
$bench prepare workloads/all-faults.toml
$bench prepare workloads/rolling.toml
$bench prepare workloads/trees.toml
$bench prepare workloads/regions.toml
cluster+=(--start-time $(($(date +%s) + 10)))
for index in 0 1; do
  $bench host "${cluster[@]}" --host-index $index --listen-address 127.0.0.$((index + 2)) \
    --directory "$directory/$index" &
  host_process_ids+=($!)
done
cluster+=(--generator-count 3 --generator-address 127.0.0.4:9000 --listen-address 127.0.0.4)
$bench run "${cluster[@]}" --generator-index 1 &
$bench run "${cluster[@]}" --generator-index 2 &
$bench run "${cluster[@]}" >"$directory/summary" &
cluster_process_id=$!
$bench run workloads/rolling.toml --require-receipts >"$directory/rolling" &
rolling_process_id=$!
$bench run workloads/trees.toml --require-receipts >"$directory/trees" &
trees_process_id=$!
if unshare --net true && [[ -w /dev/net/tun ]] && command -v ip >/dev/null; then
  $bench run workloads/regions.toml --set 'links="tcp"' --require-receipts
else
  echo "real TCP was not run: it needs network namespaces, /dev/net/tun and iproute2"
  exit 77
fi >"$directory/tcp" &
tcp_process_id=$!

status=0
$bench run workloads/all-faults.toml --require-receipts --history "$directory/history.json" || status=$?
python3 tests/promises/check_history.py "$directory/history.json" --mutate || status=$?
wait $cluster_process_id || status=$?
wait $rolling_process_id || status=$?
wait $trees_process_id || status=$?
# A missing input must not hide the failure of another workload.
wait $tcp_process_id || status=$((status == 0 ? $? : status))
$bench run workloads/membership-small.toml --require-receipts --history "$directory/membership.json" || status=$?
python3 tests/promises/check_history.py "$directory/membership.json" --mutate || status=$?
cat "$directory"/{summary,rolling,trees,tcp}
exit $status
