#!/usr/bin/env bash
# Upgrades a small running consortium from release 0.2, and one from release 0.3.
set -euo pipefail
cd "$(dirname "$0")/../.."

for version in 0.2 0.3; do
  scripts/build-old-release.sh $version
  scripts/check_upgrade.py --old target/release-$version/zkpot --validators 7 --down 1 --banks 6 --round-seconds 2
done
