#!/usr/bin/env bash
# Usage: fuzz/run.sh SECONDS
# Fuzzes every decoder on one core each, starting from the test fixtures. Needs cargo-fuzz.
set -euo pipefail
cd "$(dirname "$0")"
seconds=${1:?the duration in seconds}

mkdir -p corpus/{binary_files,model_inputs,tree_models}
tar --extract --gzip --file ../crates/zkpot/tests/fixtures/format-1.tar.gz --directory corpus/binary_files \
  --exclude '*.redb'
cp ../crates/zkpot-train/tests/fixtures/*.onnx corpus/model_inputs
cp ../crates/zkpot-train/tests/fixtures/trees/*.{txt,json,onnx} corpus/tree_models
head -n 20 ../crates/zkpot-train/tests/fixtures/rows.csv >corpus/model_inputs/rows.csv

# The decoders contain no unsafe code, so the stable compiler without a sanitizer is enough.
cargo fuzz build --sanitizer none
cargo fuzz list | xargs --max-procs 4 -I TARGET \
  cargo fuzz run --sanitizer none TARGET -- -max_total_time="$seconds" -max_len=32768 -malloc_limit_mb=256 \
  -timeout=60 -verbosity=0 -print_final_stats=1
