#!/usr/bin/env bash
# Starts validators on 263,000 rounds, and lets an empty one catch up.
set -euo pipefail
cd "$(dirname "$0")/../.."

cargo test --release --workspace --lib aged_ledger -- --ignored --nocapture
