#!/usr/bin/env bash
# Builds the wheel as a release does, installs it in clean environments, checks its types, and runs its tests and the
# example against devnets. The steps overlap, because most of them wait for downloads or rounds.
set -euo pipefail
cd "$(dirname "$0")/../.."

.ci/install-packages opensc softhsm2
repository=$PWD
directory=$(mktemp -d)
trap 'wait; rm -rf "$directory"' EXIT
export PIP_CONSTRAINT=$PWD/.ci/constraints/python-3.11.txt
export OMP_NUM_THREADS=1 PIP_ROOT_USER_ACTION=ignore
python3 -m venv "$directory/environment"
source "$directory/environment/bin/activate"

# With the feature that zkpot-simulator enables, only PyO3 and the module are compiled after the step `build-programs`.
CARGO_TARGET_DIR=$PWD/target/programs scripts/build-wheel.sh "$directory" --quiet --features zkpot-ledger/test-support &
build_process_id=$!
pip install --quiet --no-compile catboost lightgbm mypy pandas-stubs polars pytest pytest-xdist xgboost-cpu
wait "$build_process_id"
scripts/check-wheel.sh "$directory"/*.whl &
wheel_process_id=$!

# PyPI's PyTorch needs gigabytes of CUDA libraries. This also tests the oldest supported Python.
test_torch() {
  command -v micromamba >/dev/null || return 77
  local prefix=$directory/conda
  micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge \
    python=3.10 pip pytorch-cpu=2.10.0 'libblas=*=*openblas'
  PIP_CONSTRAINT=$repository/.ci/constraints/python-3.10.txt "$prefix/bin/pip" install --quiet --no-compile "$directory"/*.whl pytest
  "$prefix/bin/pytest" --quiet --basetemp "$directory/torch-tests" python/tests/test_torch.py
}
test_torch &
torch_process_id=$!

pip install --quiet --no-compile "$directory"/*.whl
# In another directory, `zkpot` is the installed package.
check_types() {
  cd "$directory"
  python -m mypy.stubtest zkpot._native --mypy-config-file "$repository/pyproject.toml"
  mypy --config-file "$repository/pyproject.toml" "$repository"/{python/zkpot,examples/model_to_receipt.py}
}
check_types &
types_process_id=$!

pytest --quiet --numprocesses 3 --basetemp "$directory/tests" python/tests --ignore python/tests/test_torch.py
wait "$types_process_id"
wait "$wheel_process_id"
wait "$torch_process_id"
