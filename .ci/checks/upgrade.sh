#!/usr/bin/env bash
# Upgrades a small running consortium from release 0.1, and activates rules version 2.
set -euo pipefail
cd "$(dirname "$0")/../.."

scripts/build-release-0.1.sh
cargo build --release --workspace
scripts/check_upgrade.py --old target/release-0.1/zkpot --validators 7 --down 1 --banks 6 --round-seconds 2
