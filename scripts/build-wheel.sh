#!/usr/bin/env bash
# Usage: scripts/build-wheel.sh OUTPUT_DIRECTORY [MATURIN_OPTION...]
# Builds the Python package's wheel, for Python 3.10 and later on a C library as new as this machine's.
set -euo pipefail
output_directory=$(realpath "${1:?expected OUTPUT_DIRECTORY}")
cd "$(dirname "$0")/.."

environment_directory=$(mktemp --directory)
trap 'rm -rf "$environment_directory"' EXIT
python3 -m venv "$environment_directory"
"$environment_directory/bin/pip" install --quiet --disable-pip-version-check 'maturin>=1.9,<2'
"$environment_directory/bin/maturin" build --release --out "$output_directory" "${@:2}"
