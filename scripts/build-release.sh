#!/usr/bin/env bash
# Builds dist/zkpot-VERSION-TARGET.tar.gz, with the binaries, the manual and the deployment files.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo build --release --locked --package zkpot --package zkpot-bench
binary_directory=${CARGO_TARGET_DIR:-target}/release
name=zkpot-$("$binary_directory/zkpot" --version | cut -d ' ' -f 2)-$(rustc --print host-tuple)

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$staging_directory/$name" dist
cp -r "$binary_directory"/{zkpot,zkpot-bench} README.md CHANGELOG.md LICENSE deploy docs examples workloads \
  "$staging_directory/$name"
tar --create --gzip --file "dist/$name.tar.gz" --directory "$staging_directory" --owner 0 --group 0 "$name"
(cd dist && sha256sum "$name.tar.gz" | tee "$name.tar.gz.sha256")
