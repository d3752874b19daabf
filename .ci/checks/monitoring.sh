#!/usr/bin/env bash
# Checks the files of deploy/ with promtool, systemd-analyze and a Prometheus that scrapes a consortium.
set -euo pipefail
cd "$(dirname "$0")/../.."

.ci/install-packages prometheus systemd
promtool check config deploy/prometheus/prometheus.yml
promtool test rules deploy/prometheus/alerts-test.yml

# systemd-analyze needs the program to exist, and only warns about an unknown setting.
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
for unit in deploy/*.service; do
  sed -e "s|/usr/local/bin/|$PWD/target/release/|" -e 's/^#Load/Load/' "$unit" >"$directory/${unit##*/}"
done
if ! messages=$(systemd-analyze verify "$directory"/*.service 2>&1) || [[ $messages == *zkpot* ]]; then
  echo "$messages"
  exit 1
fi

PYTHONPATH=tests .ci/isolate-network python3 scripts/check_monitoring.py target/release/zkpot
