#!/usr/bin/env bash
# Upgrades a small running consortium from release 0.2, and activates rules version 3.
set -euo pipefail
cd "$(dirname "$0")/../.."

scripts/build-release-0.2.sh
scripts/check_upgrade.py --old target/release-0.2/zkpot --validators 7 --down 1 --banks 6 --round-seconds 2
