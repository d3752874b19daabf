#!/usr/bin/env bash
# Usage: scripts/check-wheel.sh WHEEL
# Installs the wheel with only its own dependencies and no compiler, and takes a fitted model to a receipt.
set -euo pipefail
wheel=$(realpath "${1:?expected WHEEL}")
cd "$(dirname "$0")/.."

directory=$(mktemp --directory)
trap 'rm -rf "$directory"' EXIT
python3 -m venv "$directory/environment"
(
  PATH=$directory/environment/bin
  pip install --quiet --disable-pip-version-check --no-compile --only-binary :all: "$wheel" pytest
  pytest --quiet --basetemp "$directory/tests" python/tests/test_bank.py::test_second_run_gets_the_same_receipts
)
