#!/usr/bin/env bash
# Explores the larger models of the agreement, and a week without a quorum at 31 validators.
set -euo pipefail
cargo test --release -p zkpot-simulator --test simulator -- --ignored --nocapture
