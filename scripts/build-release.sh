#!/usr/bin/env bash
# Builds dist/zkpot-VERSION-TARGET.tar.gz, with the binaries, the manual and the deployment files, and
# the Python package as dist/zkpot-VERSION-*.whl.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo build --release --locked --package zkpot --package zkpot-bench
binary_directory=${CARGO_TARGET_DIR:-target}/release
version=$("$binary_directory/zkpot" --version | cut -d ' ' -f 2)
name=zkpot-$version-$(rustc --print host-tuple)

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$staging_directory/$name" dist
cp -r "$binary_directory"/{zkpot,zkpot-bench} README.md CHANGELOG.md LICENSE deploy docs examples workloads \
  "$staging_directory/$name"
tar --create --gzip --file "dist/$name.tar.gz" --directory "$staging_directory" --owner 0 --group 0 "$name"
scripts/build-wheel.sh dist
cd dist
for file in "$name.tar.gz" "zkpot-$version"-*.whl; do
  sha256sum "$file" | tee "$file.sha256"
done
