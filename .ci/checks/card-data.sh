#!/usr/bin/env bash
# Trains on the ULB card data, imports and proves the networks and trees that were trained on it, and runs a
# public and a holdout round on it.
# The data is not in the repository, so the check is skipped where it is absent.
set -euo pipefail
cd "$(dirname "$0")/../.."

export ZKPOT_CARD_DATA_DIRECTORY=${ZKPOT_CARD_DATA_DIRECTORY:-$PWD/../shared}
if [[ ! -d $ZKPOT_CARD_DATA_DIRECTORY/data ]]; then
  echo "$ZKPOT_CARD_DATA_DIRECTORY/data does not exist"
  exit 77
fi
.ci/run-tests --test model_commands -- --ignored --nocapture
# One test runs 31 validators, which would make the banks of another miss their cut-off.
.ci/run-tests --test client_commands card_data -- --ignored --test-threads 1
