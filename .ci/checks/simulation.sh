#!/usr/bin/env bash
# Runs more seeds than the default tests do, and checks that every mutant still applies.
set -euo pipefail
for patch_file in crates/zkpot-simulator/mutants/*.patch; do
  patch --silent --dry-run --strip 1 --input "$patch_file"
done
cargo run --release -p zkpot-simulator -- run --seeds 50000
cargo run --release -p zkpot-simulator -- run --seeds 200 --validators 31
