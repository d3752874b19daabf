#!/usr/bin/env bash
# Builds the wheel, installs it in a clean environment, checks its types, and runs its tests and the
# example against devnets. `python-package.sh torch` also tests PyTorch, a download of gigabytes.
set -euo pipefail
cd "$(dirname "$0")/../.."

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
python3 -m venv "$directory/environment"
source "$directory/environment/bin/activate"
pip install --quiet --no-compile maturin

# With the feature that zkpot-bench enables, only PyO3 and the module are compiled.
maturin build --quiet --release --features zkpot-ledger/test-support --out "$directory" &
build_process_id=$!
pip install --quiet --no-compile --constraint .ci/requirements.txt \
  catboost lightgbm mypy pandas-stubs polars pytest pytest-xdist xgboost-cpu "$@"
wait "$build_process_id"
pip install --quiet --no-compile "$directory"/*.whl

# The two run at the same time, because the tests mostly wait for rounds.
(
  cd "$directory"
  python -m mypy.stubtest zkpot._native --mypy-config-file "$OLDPWD/pyproject.toml"
  mypy --config-file "$OLDPWD/pyproject.toml" "$OLDPWD"/python/zkpot "$OLDPWD"/examples/*.py
) &
type_check_process_id=$!
OMP_NUM_THREADS=1 pytest --quiet --numprocesses 3 --basetemp "$directory/tests" python/tests
wait "$type_check_process_id"
