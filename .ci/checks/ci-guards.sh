#!/usr/bin/env bash
# Checks that a test filter which matches nothing is a failure.
set -euo pipefail
cd "$(dirname "$0")/../.."

if output=$(.ci/run-tests --test files no_such_test); then
  echo "a filter without a match passed"
  exit 1
fi
grep "no test passed" <<<"$output"
