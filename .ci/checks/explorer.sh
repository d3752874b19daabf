#!/usr/bin/env bash
# Tests the explorer page in Chromium.
set -euo pipefail
cd "$(dirname "$0")/../.."

.ci/install-packages chromium
pytest --quiet tests/browser
