#!/usr/bin/env bash
# Explores the larger models of agreement and admission, and a week without a quorum at 31 validators.
set -euo pipefail
cd "$(dirname "$0")/../.."

.ci/run-tests --test simulator -- --ignored --nocapture --skip full_scenarios
