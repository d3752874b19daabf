#!/usr/bin/env bash
# Proves and verifies the full-size shapes, and many more random ones than the default tests do.
set -euo pipefail
PROPTEST_CASES=200 cargo test --release -p zkpot-proof --test completeness -- --include-ignored
