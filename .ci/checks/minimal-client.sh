#!/usr/bin/env bash
# Runs examples/minimal_client.py over TLS against three of four validators, and checks that it
# refuses wrong TLS keys and invalid receipts, and verifies signatures by ZIP 215.
set -euo pipefail
cd "$(dirname "$0")/../.."

repository=$PWD
export PIP_CONSTRAINT=$PWD/.ci/constraints/python-3.11.txt
export PATH=$repository/target/release:$PATH
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
cd "$directory"

python3 -m venv environment
environment/bin/pip install --quiet --no-compile cryptography py-ed25519-zebra-bindings pynacl pytest
environment/bin/pytest --quiet "$repository/examples/test_minimal_client.py"
run_client() { environment/bin/python "$repository/examples/minimal_client.py" "$@"; }
generate_key() { zkpot key generate --output "$1.key"; }
# Prints the JSON file $1, whose content is `value`, after the Python statement $2.
edit_json() { python3 -c "import json; value = json.load(open('$1')); $2; print(json.dumps(value))"; }
expect_error() {
  local expected=$1
  shift
  if run_client "$@" 2>errors || ! grep "$expected" errors; then
    echo "expected the error '$expected' from: $*" && cat errors && exit 1
  fi
}

python3 -c 'for i in range(200): print(f"{i % 17},{i % 13},{int(i % 17 > 8)}" if i else "a,b,label")' >rows.csv
zkpot benchmark create rows.csv --label-column label --output benchmark.zkb
zkpot model train rows.csv --benchmark benchmark.zkb --hidden 4 --output model.zkm >/dev/null

mapfile -t ports < <(python3 -c '
import socket
for listener in [socket.create_server(("127.0.0.1", 0)) for _ in range(8)]:
    print(listener.getsockname()[1])')
cat >genesis.toml <<EOF
version = 1
round_seconds = 600
benchmarks = [{ first_round = 1, evaluation = "public", file = "benchmark.zkb" }]
banks = [{ name = "bank", public_key = "$(generate_key bank)" }]
EOF
for index in 0 1 2 3; do
  peer_address=127.0.0.1:${ports[index]} api_address=127.0.0.1:${ports[index + 4]}
  cat >>genesis.toml <<EOF
[[validators]]
name = "validator-$index"
public_key = "$(generate_key "validator-$index")"
operator_key = "$(generate_key "operator-$index")"
peer_address = "$peer_address"
api_url = "https://$api_address"
EOF
  cat >"validator-$index.toml" <<EOF
genesis = "genesis.zkc"
secret_key = "validator-$index.key"
data_directory = "data-$index"
peer_listen_address = "$peer_address"
api_listen_address = "$api_address"
benchmarks = ["benchmark.zkb"]
EOF
done
zkpot genesis create genesis.toml --output genesis.zkc >/dev/null
printf 'version = 1\ngenesis = "genesis.zkc"\nkey = "bank.key"\n' >bank.toml
for index in 1 2 3; do
  RUST_LOG=error zkpot validator --config "validator-$index.toml" &
done
timeout 30 bash -c 'until zkpot status --config bank.toml &>/dev/null; do sleep 0.2; done'

zkpot genesis show genesis.zkc --json >configuration.json
zkpot key export-pem bank.key --output bank.pem
zkpot prove --config bank.toml --model model.zkm --output proof.submission

edit_json configuration.json 'value["validators"][1]["public_key"] = value["validators"][0]["public_key"]' >wrong-key.json
zkpot prove --config bank.toml --model model.zkm --output other.submission
expect_error 'is not the pinned key' wrong-key.json other.submission other.json --submit bank.pem

run_client configuration.json proof.submission receipt.json --submit bank.pem
run_client configuration.json proof.submission receipt.json
run_client configuration.json proof.submission resent.json --submit bank.pem

edit_json receipt.json 'value[1]["signature"] = "%0128x" % (int(value[1]["signature"], 16) ^ 1 << 300)' >altered.json
expect_error 'signer 2 is invalid' configuration.json proof.submission altered.json
edit_json receipt.json 'value.pop()' >missing.json
expect_error 'below the quorum' configuration.json proof.submission missing.json
edit_json receipt.json 'value[2] = value[1]' >repeated.json
expect_error 'not strictly ascending' configuration.json proof.submission repeated.json
expect_error 'signer 1 is invalid' configuration.json other.submission receipt.json
