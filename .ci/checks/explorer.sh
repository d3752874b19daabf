#!/usr/bin/env bash
# Tests the explorer page in Chromium.
set -euo pipefail
cd "$(dirname "$0")/../.."

if ! command -v chromium >/dev/null; then
  apt-get update --quiet
  apt-get install --yes --quiet --no-install-recommends chromium
fi
pytest --quiet tests/browser
