#!/usr/bin/env bash
# Imports 2,000 seeded ONNX graphs, and compares every prediction with onnxruntime's.
set -euo pipefail
cd "$(dirname "$0")/../.."

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
export PIP_CONSTRAINT=$PWD/.ci/constraints/python-3.11.txt
python3 -m venv "$directory"
"$directory/bin/pip" install --quiet --no-compile numpy onnx onnxruntime
export RAYON_NUM_THREADS=1 OMP_NUM_THREADS=1
"$directory/bin/python" crates/zkpot-import/tests/differential/compare_imports.py target/release/zkpot
