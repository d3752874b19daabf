#!/usr/bin/env bash
# Runs the clients through Squid on loopback. Only the OpenSSL build can intercept TLS.
set -euo pipefail
cd "$(dirname "$0")/../.."

PATH=$PATH:/usr/sbin
if [[ $(squid -v 2>/dev/null) != *--with-openssl* ]] || ! command -v openssl >/dev/null; then
  apt-get update --quiet
  apt-get install --yes --quiet --no-install-recommends squid-openssl openssl
fi
cargo test --release --workspace --test client_commands -- --ignored proxy::
