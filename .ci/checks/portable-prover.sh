#!/usr/bin/env bash
# Runs the proof tests on the slower backends, which a processor with AVX-512 IFMA would not
# select, and the kernel tests in the dev profile, where a limb overflow panics.
set -euo pipefail
cd "$(dirname "$0")/../.."

# With --workspace, --lib selects the unit tests of every crate. They take seconds.
targets=(--lib)
for file in crates/zkpot-proof/tests/*.rs; do
  targets+=(--test "$(basename "$file" .rs)")
done
ZKPOT_DISABLE_SIMD=avx512 cargo test --release --workspace "${targets[@]}"
ZKPOT_DISABLE_SIMD=1 cargo test --release --workspace "${targets[@]}"
cargo test -p zkpot-simd --lib --tests
