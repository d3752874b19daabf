#!/usr/bin/env bash
# Checks that the Python reference verifier agrees with the Rust verifier.
set -euo pipefail
cd "$(dirname "$0")/../.."

pytest --quiet reference
