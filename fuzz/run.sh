#!/usr/bin/env bash
# Usage: fuzz/run.sh SECONDS
# Fuzzes every decoder on one core each, starting from the test fixtures. Needs cargo-fuzz.
set -euo pipefail
cd "$(dirname "$0")"
seconds=${1:?the duration in seconds}

mkdir -p corpus/{binary_files,exports,model_inputs,tree_models}
for archive in ../crates/zkpot/tests/fixtures/format-*.tar.gz; do
  tar --extract --gzip --file "$archive" --directory corpus/binary_files --one-top-level --exclude '*.redb'
done
cp corpus/binary_files/format-3/range-export/* corpus/exports
cp ../crates/zkpot-import/tests/fixtures/*.onnx corpus/model_inputs
cp ../crates/zkpot-import/tests/fixtures/trees/*.{txt,json,onnx} corpus/tree_models
head -n 20 ../crates/zkpot-import/tests/fixtures/rows.csv >corpus/model_inputs/rows.csv

# Our decoders contain no unsafe code, so the stable compiler without a sanitizer is enough.
cargo fuzz build --sanitizer none
cargo fuzz list | xargs --max-procs 4 -I TARGET \
  cargo fuzz run --sanitizer none TARGET -- -max_total_time="$seconds" -max_len=32768 -malloc_limit_mb=256 \
  -timeout=60 -verbosity=0 -print_final_stats=1
