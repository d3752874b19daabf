#!/usr/bin/env bash
# Tests the explorer page in Chromium.
set -euo pipefail
cd "$(dirname "$0")/../.."

.ci/install-packages chromium
source .ci/activate-tools
.ci/isolate-network pytest --quiet tests/browser
