#!/usr/bin/env bash
# Signs with keys in SoftHSM2, and exchanges encrypted files with the age command on a terminal.
set -euo pipefail
cd "$(dirname "$0")/../.."

.ci/install-packages age bsdutils opensc softhsm2
.ci/run-tests --test client_commands -- --ignored terminal::
.ci/run-tests --test client_commands -- --ignored token::
