#!/usr/bin/env bash
# Usage: scripts/build-old-release.sh [COMMIT]
# Prints the path of the zkpot binary of COMMIT, by default that of the previous release. The first call builds
# it from the git history into the user's cache directory. Exits with status 77 if the history lacks COMMIT.
set -euo pipefail
cd "$(dirname "$0")/.."

# Release 0.5.0.
readonly PREVIOUS_RELEASE=d7a7fd60
revision=${1:-$PREVIOUS_RELEASE}
[[ $(git rev-parse --is-shallow-repository) == false ]] || git fetch --quiet --unshallow || true
if ! commit=$(git rev-parse --quiet --verify "$revision^{commit}"); then
  echo "the git history does not have commit $revision" >&2
  exit 77
fi
directory=${XDG_CACHE_HOME:-$HOME/.cache}/zkpot/releases/$commit
mkdir -p "$directory"
# A second call waits for the build of the first.
exec {lock_descriptor}>"$directory/lock"
flock "$lock_descriptor"
if [[ ! -x $directory/zkpot ]]; then
  trap 'rm -rf "$directory/source"' EXIT
  mkdir -p "$directory/source"
  git archive "$commit" | tar --extract --directory "$directory/source"
  (cd "$directory/source" && cargo build --quiet --release --locked --target-dir target --bin zkpot)
  mv "$directory/source/target/release/zkpot" "$directory/zkpot"
fi
echo "$directory/zkpot"
