#!/usr/bin/env bash
# Runs the proof tests on the prover's slower backends, which a processor with AVX-512 IFMA would
# not select, and the kernel tests in the dev profile, where a limb overflow panics.
set -euo pipefail
ZKPOT_DISABLE_SIMD=avx512 cargo test --release -p zkpot-proof --lib --tests
ZKPOT_DISABLE_SIMD=1 cargo test --release -p zkpot-proof --lib --tests
cargo test -p zkpot-simd --lib --tests
