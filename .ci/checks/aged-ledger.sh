#!/usr/bin/env bash
# Compares a validator on 263,000 rounds with one on 144, and lets an empty one catch up. Measures a
# client after a year of holdouts and configuration changes, and commands and validators after 10,000
# edits of the members. Measures five years of packs.
set -euo pipefail
cd "$(dirname "$0")/../.."

.ci/run-tests --lib aged_configuration:: -- --ignored --nocapture &
client_check=$!
.ci/run-tests --test aged_membership edits_of_12_000_banks -- --ignored --nocapture &
members_check=$!
.ci/run-tests --lib aged_ledger::costs -- --ignored --nocapture
wait "$client_check"
wait "$members_check"
.ci/run-tests --lib disk_usage:: -- --ignored --nocapture --test-threads 1
