#!/usr/bin/env bash
# Checks that each open bug still shows. It fails for one that is fixed, whose script must be deleted.
set -euo pipefail
cd "$(dirname "$0")/../.."

directory=$(mktemp --directory)
trap 'rm -rf "$directory"' EXIT
export PIP_CONSTRAINT=$PWD/.ci/constraints/python-3.11.txt PATH=$PATH:/usr/sbin PIP_ROOT_USER_ACTION=ignore
.ci/install-packages iproute2
python3 -m venv "$directory/environment"
source "$directory/environment/bin/activate"
pip install --quiet --no-compile numpy pandas pytest pytest-xdist

.ci/isolate-network pytest --quiet -rxX --durations 5 --numprocesses $((($(nproc) + 1) / 2)) --dist worksteal \
  --basetemp "$directory/tests" tests/known_bugs/test_known_bugs.py "$@"
