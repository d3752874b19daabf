#!/usr/bin/env bash
# Runs one agent for 100 banks across a configuration change, a kill and a new holdout.
set -euo pipefail
cd "$(dirname "$0")/../.."

PYTHONPATH=tests .ci/isolate-network python3 scripts/check_processor.py target/release/zkpot \
  --banks 100 --members 400 --round-seconds 10
