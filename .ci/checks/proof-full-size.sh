#!/usr/bin/env bash
# Proves and verifies the full-size shapes, and many more random ones than the default tests do.
set -euo pipefail
cd "$(dirname "$0")/../.."

PROPTEST_CASES=200 cargo test --release --workspace --test completeness -- --include-ignored
