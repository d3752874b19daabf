#!/usr/bin/env bash
# Signs with keys in SoftHSM2, and exchanges encrypted files with the age command on a terminal.
set -euo pipefail
cd "$(dirname "$0")/../.."

if ! hash age pkcs11-tool script softhsm2-util 2>/dev/null; then
  apt-get update --quiet
  apt-get install --yes --quiet --no-install-recommends age bsdutils opensc softhsm2
fi
cargo test --release --workspace --test client_commands -- --ignored terminal:: token::
