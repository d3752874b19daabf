#!/usr/bin/env bash
# Checks that each open bug still shows. It fails for one that is fixed, whose script must be deleted.
set -euo pipefail
cd "$(dirname "$0")/../.."

directory=$(mktemp --directory)
trap 'rm -rf "$directory"' EXIT
export PATH=$PATH:/usr/sbin PIP_ROOT_USER_ACTION=ignore PYTHONPATH=$directory/package
.ci/install-packages faketime haproxy iproute2 opensc prometheus softhsm2 strace
python3 -m venv "$directory/environment"
source "$directory/environment/bin/activate"
pip install --quiet --no-compile --constraint .ci/requirements.txt \
  --requirement tests/known_bugs/requirements.txt pytest pytest-xdist
mkdir "$PYTHONPATH"
cp --recursive python/zkpot "$PYTHONPATH"
cp --remove-destination target/release/libzkpot_python.so "$PYTHONPATH/zkpot/_native.abi3.so"

pytest --quiet -rxX --durations 5 --numprocesses $((($(nproc) + 1) / 2)) --dist worksteal \
  --basetemp "$directory/tests" tests/known_bugs/test_known_bugs.py "$@"
