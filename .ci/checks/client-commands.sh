#!/usr/bin/env bash
# Submits configuration changes to 31 validators, and runs the demo.
set -euo pipefail
cd "$(dirname "$0")/../.."

.ci/run-tests --test client_commands -- --ignored --skip card_data --skip proxy:: --skip terminal:: --skip token:: --skip two_hundred_rounds
