#!/usr/bin/env bash
# Usage: library-releases.sh [--newest]
# Compares imports with old and recent releases of LightGBM, XGBoost and CatBoost. With --newest, the recent
# ones are the newest on PyPI instead of the pinned ones, so the result can change without a commit.
set -euo pipefail
cd "$(dirname "$0")/../.."

# The newest XGBoost needs a newer Python than the old releases support.
command -v micromamba >/dev/null || exit 77
directory=$(mktemp -d)
trap 'wait; rm -rf "$directory"' EXIT
export RAYON_NUM_THREADS=1 OMP_NUM_THREADS=1 PIP_ROOT_USER_ACTION=ignore

# Arguments: an environment, and requirements whose names start with those of the libraries.
compare_releases() {
  local python=$1/bin/python target
  shift
  target=$(mktemp -d -p "$directory")
  "$python" -m pip install --quiet --no-compile --no-deps --target "$target" "$@"
  PYTHONPATH=$target "$python" -B crates/zkpot-import/tests/differential/compare_releases.py \
    target/release/zkpot "${@%%[-=]*}"
}

compare_old_releases() {
  export PIP_CONSTRAINT=$PWD/.ci/constraints/old-libraries.txt
  python3 -m venv "$directory/old"
  "$directory/old/bin/pip" install --quiet --no-compile numpy pandas scikit-learn six
  compare_releases "$directory/old" lightgbm==3.3.5 xgboost==1.7.6 catboost==1.2
  compare_releases "$directory/old" lightgbm==4.1.0 xgboost-cpu==2.1.4
}
compare_old_releases &
old_process_id=$!

recent_releases=(lightgbm==4.7.0 xgboost-cpu==3.5.1 catboost==1.2.10)
if [[ ${1:-} == --newest ]]; then
  recent_releases=("${recent_releases[@]%==*}")
else
  export PIP_CONSTRAINT=$PWD/.ci/constraints/python-3.13.txt
fi
micromamba create --quiet --yes --prefix "$directory/new" --channel conda-forge python=3.13 pip
"$directory/new/bin/pip" install --quiet --no-compile narwhals pandas pyarrow scikit-learn six
compare_releases "$directory/new" "${recent_releases[@]}"
# These saved categories, and the weights of dropout, in other ways than their successors.
compare_releases "$directory/new" xgboost-cpu==3.2.0
compare_releases "$directory/new" xgboost-cpu==3.4.1
wait "$old_process_id"
