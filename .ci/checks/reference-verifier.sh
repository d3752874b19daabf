#!/usr/bin/env bash
# Checks that the Python reference verifier agrees with the Rust verifier, and proves the digit
# encoding with z3. It also tests the independent checker's encoder.
set -euo pipefail
cd "$(dirname "$0")/../.."

source .ci/activate-tools
pytest --quiet reference tests/promises
