#!/usr/bin/env bash
# Proves and verifies the full-size shapes, and many more random ones than the default tests do. Then
# checks the digit widths of every architecture.
set -euo pipefail
cd "$(dirname "$0")/../.."

PROPTEST_CASES=200 .ci/run-tests --test completeness -- --include-ignored
.ci/run-tests --lib widths_hold_for_every_architecture -- --ignored
.ci/run-tests --test forests proves_full_size_forests -- --ignored
