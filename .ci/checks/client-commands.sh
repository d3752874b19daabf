#!/usr/bin/env bash
# Submits configuration changes to 31 validators, and runs a public and a holdout round on the ULB card data.
# The data is not in the repository, so those rounds are skipped where it is absent.
set -euo pipefail
cd "$(dirname "$0")/../.."

export ZKPOT_CARD_DATA_DIRECTORY=${ZKPOT_CARD_DATA_DIRECTORY:-$PWD/../shared}
filter=()
if [[ ! -d $ZKPOT_CARD_DATA_DIRECTORY/data ]]; then
  echo "skipped the card data: $ZKPOT_CARD_DATA_DIRECTORY/data does not exist"
  filter=(--skip card_data)
fi
cargo test --release --workspace --test client_commands -- --ignored "${filter[@]}"
