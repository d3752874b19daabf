#!/usr/bin/env bash
# Compares a validator on 263,000 rounds with one on 144, and lets an empty one catch up. Measures a
# client after a year of holdouts and configuration changes. Measures five years of packs.
set -euo pipefail
cd "$(dirname "$0")/../.."

.ci/run-tests --lib aged_configuration:: -- --ignored --nocapture &
client_check=$!
.ci/run-tests --lib aged_ledger::costs -- --ignored --nocapture
wait "$client_check"
.ci/run-tests --lib disk_usage:: -- --ignored --nocapture --test-threads 1
