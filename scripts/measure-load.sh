#!/usr/bin/env bash
# Measures the receipt latency of workloads/burst.toml's consortium at constant arrival rates.
# Usage: scripts/measure-load.sh OUTPUT_DIRECTORY SUBMISSIONS_PER_SECOND...
# Each rate lasts 12 s, or until all 600 banks have submitted.
set -euo pipefail
script_directory=$(dirname "$0")
output_directory=${1:?expected OUTPUT_DIRECTORY and at least one SUBMISSIONS_PER_SECOND}
shift
mkdir -p "$output_directory"

workloads=()
for rate in "$@"; do
  bank_count=$((rate * 12 < 600 ? rate * 12 : 600))
  workloads+=("$output_directory/load-$rate.toml")
  sed -e '/^\[\[arrivals\]\]/,$d' -e "s/^name = .*/name = \"load-$rate\"/" \
    -e "s/^banks = .*/banks = $bank_count/" -e 's/^rounds = .*/rounds = 1/' \
    "$script_directory/../workloads/burst.toml" > "${workloads[-1]}"
  printf '[[arrivals]]\nshare = 1.0\nfrom = -%de-3\nto = -1.0\n' \
    $((1000 + 1000 * bank_count / rate)) >> "${workloads[-1]}"
done
exec "$script_directory/measure-workloads.sh" "$output_directory" "${workloads[@]}"
