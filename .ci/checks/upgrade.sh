#!/usr/bin/env bash
# Upgrades a small running consortium from the previous release, whose binary ZKPOT_OLD_BINARY may supply,
# and activates the newest rules.
set -euo pipefail
cd "$(dirname "$0")/../.."

old_binary=${ZKPOT_OLD_BINARY:-$(scripts/build-old-release.sh)}
PYTHONPATH=tests .ci/isolate-network scripts/check_upgrade.py --old "$old_binary" \
  --validators 7 --down 1 --banks 7 --round-seconds 2
