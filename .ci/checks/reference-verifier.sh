#!/usr/bin/env bash
# Checks that the Python reference verifier agrees with the Rust verifier, and proves the digit
# encoding with z3.
set -euo pipefail
cd "$(dirname "$0")/../.."

pytest --quiet reference
