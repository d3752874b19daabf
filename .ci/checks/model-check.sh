#!/usr/bin/env bash
# Explores the larger models of the agreement, and a week without a quorum at 31 validators.
set -euo pipefail
cd "$(dirname "$0")/../.."

.ci/run-tests --test simulator -- --ignored --nocapture
