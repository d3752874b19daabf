#!/usr/bin/env bash
# Usage: scripts/build-old-release.sh VERSION
# Builds release 0.2 or 0.3 from the git history, as target/release-VERSION/zkpot. Exits with status 77
# if the history lacks it.
set -euo pipefail
cd "$(dirname "$0")/.."

declare -rA COMMITS=([0.2]=d226f38 [0.3]=642c637)
commit=${COMMITS[${1:?expected VERSION}]:?expected VERSION 0.2 or 0.3}
directory=$PWD/target/release-$1
mkdir -p "$directory"
# A second call waits for the build of the first.
exec {lock_descriptor}>"$directory/lock"
flock "$lock_descriptor"
[[ ! -x $directory/zkpot ]] || exit 0
[[ $(git rev-parse --is-shallow-repository) == false ]] || git fetch --quiet --unshallow || true
if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
  echo "the git history does not have commit $commit"
  exit 77
fi
mkdir -p "$directory/source"
git archive "$commit" | tar --extract --directory "$directory/source"
(cd "$directory/source" && cargo build --quiet --release --locked --target-dir target --bin zkpot)
mv "$directory/source/target/release/zkpot" "$directory/zkpot"
rm -r "$directory/source"
