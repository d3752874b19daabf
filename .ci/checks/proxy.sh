#!/usr/bin/env bash
# Runs the clients through Squid on loopback. Only the OpenSSL build can intercept TLS.
set -euo pipefail
cd "$(dirname "$0")/../.."

PATH=$PATH:/usr/sbin
.ci/install-packages squid-openssl openssl
cargo test --release --workspace --test client_commands -- --ignored proxy::
