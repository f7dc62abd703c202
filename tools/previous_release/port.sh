#!/usr/bin/env bash
# Puts this tree's `fairfetch bench` into a checkout of the last release without rows, and builds it there, so that
# the same jobs can be timed on that release's daemons and library: port.sh CHECKOUT
set -euo pipefail

old=$(readlink -f "${1:?name a checkout of that release, which will be changed}")
cd "$(dirname "$0")/../.."

files=(src/workload/*.{h,cpp} src/workload/generators/* src/report/results.*
  src/bench/{benchmark,job_replay,trace_replay,row_replay,loader}.*)
for file in "${files[@]}"; do
  sed -e 's|"base/interrupt.h"|"bench/interrupt.h"|' \
    -e '/^ *\.jitter_ns = /d' \
    -e 's|"base/table.h"|"report/table.h"|' \
    -e 's|"checkers/promises.h"|"bench/promises.h"|' \
    -e 's|"runtime/local/|"runtime/control/|' "$file" >"$old/$file"
done
cp tools/previous_release/ranges.inc "$old/src/bench/ranges.inc"
sed -i 's|#include "client/c_api.h"|&\n#include "bench/ranges.inc"|' "$old/src/bench/row_replay.cpp"
sed -i 's|results_table(first)|results_tables(first).front()|' "$old/src/report/comparison.cpp"

cd "$old"
./dev build
