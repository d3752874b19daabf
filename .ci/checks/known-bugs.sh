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
pip install --quiet --no-compile cryptography numpy pandas pynacl pytest pytest-xdist
worker_count=$((($(nproc) + 1) / 2))
if [[ ${ZKPOT_LONG_TESTS:-} == 1 ]]; then
  worker_count=1
  # Release 0.4.2.
  ZKPOT_OLD_BINARY=$(scripts/build-old-release.sh a6ae45b7)
  export ZKPOT_OLD_BINARY
fi

.ci/isolate-network pytest --quiet -rxX --durations 5 --numprocesses "$worker_count" --dist worksteal \
  --basetemp "$directory/tests" tests/known_bugs/test_known_bugs.py "$@"
