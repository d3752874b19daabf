#!/usr/bin/env bash
# Runs validators and banks behind HAProxy on loopback, and then beside release 0.2.
set -euo pipefail
cd "$(dirname "$0")/../.."

PATH=$PATH:/usr/sbin
.ci/install-packages haproxy
scripts/check_haproxy.py
scripts/build-old-release.sh 0.2
scripts/check_haproxy.py --old target/release-0.2/zkpot
