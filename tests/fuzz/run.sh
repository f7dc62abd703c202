#!/usr/bin/env bash
# usage: tests/fuzz/run.sh [SECONDS [SEED]]
# Runs each fuzzer for that long (default 5), from that seed (default 1).
# Inputs and crashes stay under build/fuzz/corpus.
set -euo pipefail
cd "$(dirname "$0")/../.."

fuzzers=(tests/fuzz/*_fuzzer.cpp)
fuzzers=("${fuzzers[@]##*/}")
fuzzers=("${fuzzers[@]%.cpp}")
cmake --log-level=WARNING --preset fuzz >/dev/null
cmake --build build/fuzz -j "${JOBS:-2}" --target "${fuzzers[@]}"

corpus=build/fuzz/corpus
seed=${2:-1}
for fuzzer in "${fuzzers[@]}"; do mkdir -p "$corpus/$fuzzer"; done
cp tests/saved_data/*.data "$corpus/saved_data_fuzzer"
# It starts a cluster for each input, and would take minutes to grow long ones by itself.
for input in {1..8}; do
  /usr/bin/python3 -c 'import random, sys
sys.stdout.buffer.write(random.Random(sys.argv[1]).randbytes(8000))' "$seed.$input" \
    >"$corpus/agent_fuzzer/random-$input"
done
for fuzzer in "${fuzzers[@]}"; do
  log=$corpus/$fuzzer.log
  "build/fuzz/bin/$fuzzer" -max_total_time="${1:-5}" -max_len=10000 -len_control=0 -timeout=20 \
    -seed="$seed" -artifact_prefix="$corpus/" "$corpus/$fuzzer" 2>"$log" ||
    { tail -n 60 "$log"; exit 1; }
  echo "$fuzzer: $(tail -n 1 "$log")"
done
