#!/usr/bin/env bash
# Compares a validator on 263,000 rounds with one on 144, and lets an empty one catch up. Measures a
# client after a year of holdouts and configuration changes. Measures five years of packs.
set -euo pipefail
cd "$(dirname "$0")/../.."

cargo test --release --workspace --lib aged_configuration:: -- --ignored --nocapture &
client_check=$!
cargo test --release --workspace --lib aged_ledger::costs -- --ignored --nocapture
wait "$client_check"
cargo test --release --workspace --lib disk_usage:: -- --ignored --nocapture --test-threads 1
