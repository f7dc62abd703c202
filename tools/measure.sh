#!/usr/bin/env bash
# Measures single jobs for docs/performance.md and docs/rows.md: tools/measure.sh FOLDER [PART...]
# The parts are headline, local, helped, public, rows, hinted and promises. It wants 32 idle cores.
set -euo pipefail

mkdir -p "${1:?name a folder for the results}"
out=$(readlink -f "$1")
shift
(($#)) || set -- headline local helped
cd "$(dirname "$0")/.."
readonly bin=build/release/bin baselines=off,readahead,leap,leap64

# bench NAME SCENARIO OPTION...
bench() {
  "$bin/fairfetch" bench "scenarios/$2.toml" --repeats 3 --json "$out/$1.json" "${@:3}" >&2
}

part_headline() {
  bench headline reporting --at-once 4 --compare "$baselines,auto,oracle"
  tools/headline.py "$out/headline.json" --svg "$out/headline.svg"
}

# at_delay MICROSECONDS SCENARIO... joins the files, with another delay.
at_delay() {
  (cd scenarios && sed "s/^delay_us = .*/delay_us = $1/" "${@:2}") >"$out/mixed-$1.toml"
  echo "$out/mixed-$1.toml"
}

# Every job must still be running, or the baseline would be a quieter cluster.
part_promises() {
  local delay broken=0
  for delay in 5 20 50; do
    echo "$delay µs"
    "$bin/fairfetch" bench "$(at_delay "$delay" mixed.toml mixed-trouble.toml)" --promises \
      --repeats 4 --stop-after 1.6 || broken=1
  done
  return "$broken"
}

# rows NAME OPTIONS... runs the program once for each set of options, on a fresh cluster.
rows() (
  cmake --build build/release --target rows >&2
  FAIRFETCH_DIR=$(mktemp -d)
  export FAIRFETCH_DIR
  trap '"$bin/fairfetch" cluster down --erase >&2; rm -rf "$FAIRFETCH_DIR"' EXIT
  "$bin/fairfetch" cluster up --servers 4 --nodes 1 >&2
  for options in "${@:2}"; do xargs "$bin/rows" <<<"$options"; done | tee "$out/$1.txt"
)

part_rows() {
  local peers="--stores fairfetch,memcached,redis,tcp"
  local small="$peers --rows 1000000 --reads 1000000 --seed 12"
  local other="$peers --rows 2000000 --reads 2000000 --seed 11"
  rows rows-tuned "$peers --batches 1,16,256,2048,100000 --most-batches 16000"
  rows rows "$other --programs serve,train --row-bytes 384 --skews 1.1 --batches 512,4096" \
    "$other --programs sample,walk --row-bytes 96 --skews 0.8 --batches 1000,6400"
  rows rows-edges "$small --row-bytes 64 --skews 0 --local 5 --batches 1024" \
    "$small --row-bytes 1024 --skews 0,0.9 --local 5 --batches 1024" \
    "$small --shared --batches 256,2048"
}

part_hinted() {
  local hinted="--stores fairfetch,local --hints --compute-ns 200 --skews 1.1,0.9,0 --seed 13"
  hinted+=" --rows 1000000 --reads 2000000"
  rows hinted "$hinted --row-bytes 128" "$hinted --row-bytes 256"
}

part_local() {
  local fraction
  for fraction in 0.1 0.5 0.75; do
    bench "local-$fraction" reporting --at-once 4 --compare off,leap,auto --local "$fraction"
    echo "$fraction local"
    tools/headline.py "$out/local-$fraction.json" --tables classes
  done
}

part_helped() {
  local jobs=(walk hashed histories vector_graph) only run
  only=(--at-once 2 --only "$(IFS=, && echo "${jobs[*]}")")
  bench unhelped reporting "${only[@]}" --compare off,readahead,leap,oracle
  bench hints reporting "${only[@]}" --with hints
  bench batches reporting "${only[@]}" --with batches
  cmake --build build/release --target memcached_replay >&2
  for run in 1 2 3; do
    "$bin/memcached_replay" scenarios/reporting.toml "$out/memcached-$run.json" "${jobs[@]}" >&2
  done
  tools/headline.py "$out/unhelped.json" --tables helped --hints "$out/hints.json" \
    --batches "$out/batches.json" --memcached "$out"/memcached-?.json
}

part_public() {
  bench public public --at-once 4 --compare off,readahead,leap,auto
  tools/headline.py "$out/public.json" --tables jobs,targets
}

for part in "$@"; do "part_$part"; done
