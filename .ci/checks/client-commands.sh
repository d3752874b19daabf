#!/usr/bin/env bash
# Submits configuration changes to 31 validators, and runs a holdout round on the ULB card data.
# The data is not in the repository, so the holdout round is skipped where it is absent.
set -euo pipefail
cd "$(dirname "$0")/../.."

export ZKPOT_CARD_DATA_DIRECTORY=${ZKPOT_CARD_DATA_DIRECTORY:-$PWD/../shared}
filter=()
if [[ ! -d $ZKPOT_CARD_DATA_DIRECTORY/data ]]; then
  echo "skipped the holdout round: $ZKPOT_CARD_DATA_DIRECTORY/data does not exist"
  filter=(--skip card_data)
fi
cargo test --release --workspace --test client_commands -- --ignored "${filter[@]}"
