#!/usr/bin/env bash
# Proves and verifies the full-size shapes, and many more random ones than the default tests do. Then
# checks the digit widths of every architecture.
set -euo pipefail
cd "$(dirname "$0")/../.."

PROPTEST_CASES=200 cargo test --release --workspace --test completeness -- --include-ignored
cargo test --release --workspace --lib widths_hold_for_every_architecture -- --ignored
