#!/usr/bin/env bash
# Runs the clients through Squid on loopback. Only the OpenSSL build can intercept TLS.
set -euo pipefail
cd "$(dirname "$0")/../.."

PATH=$PATH:/usr/sbin
.ci/install-packages squid-openssl openssl
.ci/run-tests --test client_commands -- --ignored proxy::
