#!/usr/bin/env bash
# Runs more seeds than the default tests do, and checks that every mutant still applies.
set -euo pipefail
cd "$(dirname "$0")/../.."

for patch_file in crates/zkpot-simulator/mutants/*.patch; do
  patch --silent --dry-run --fuzz 0 --strip 1 --input "$patch_file"
done
crates/zkpot-proof/mutants/run.sh --dry-run | tail -n 1
target/release/zkpot-simulator run --seeds 50000
target/release/zkpot-simulator run --seeds 200 --validators 31
