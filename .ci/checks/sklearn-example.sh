#!/usr/bin/env bash
# Runs examples/sklearn_to_receipt.py against a devnet, and checks that its model is ranked.
set -euo pipefail
cd "$(dirname "$0")/../.."

repository=$PWD
export PATH=$repository/target/release:$PATH
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"

python3 -m venv environment
environment/bin/pip install --quiet --no-compile onnx packaging pandas scikit-learn skl2onnx
rows=$repository/crates/zkpot-train/tests/fixtures/rows.csv
zkpot benchmark create "$rows" --label-column label --output benchmark

exec {devnet_output}< <(exec zkpot devnet --directory devnet --benchmark benchmark --validators 4 --banks 2 --round-seconds 15)
devnet_pid=$!
trap 'kill "$devnet_pid"; wait "$devnet_pid" || true; rm -rf "$directory"' EXIT
timeout 60 grep --quiet '^ready' <&"$devnet_output"

config=devnet/bank-0/bank.toml
environment/bin/python "$repository/examples/sklearn_to_receipt.py" "$rows" label benchmark "$config" | tee report
round=$(grep --only-matching --ignore-case --perl-regexp --max-count=1 'round:? +\K[0-9]+' report)
timeout 60 zkpot ledger show --config "$config" --round "$round" --wait --json | grep '"rank":1'
