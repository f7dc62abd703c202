#!/usr/bin/env bash
# Measures single jobs: tools/measure.sh FOLDER [PART...]
# The parts are headline, local, helped, public and promises. It wants 32 idle cores.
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
