#!/usr/bin/env bash
# Floods one validator with 20,000 connections a second, and holds 12,000 open connections to it.
set -euo pipefail
cd "$(dirname "$0")/../.."

.ci/run-tests --test connection_load -- --ignored --nocapture --test-threads 1
