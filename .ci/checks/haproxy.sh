#!/usr/bin/env bash
# Runs validators and banks behind HAProxy on loopback.
set -euo pipefail
cd "$(dirname "$0")/../.."

PATH=$PATH:/usr/sbin
.ci/install-packages haproxy
PYTHONPATH=tests .ci/isolate-network scripts/check_haproxy.py
