#!/bin/bash
# Each argument is OLD:DRILL:CASE. OLD's bits bring back the old slices (1), ticks (2) and polling (4).
cd "$(dirname "$0")"
for each in "$@"; do IFS=: read -r FF_OLD drill name <<<"$each"; export FF_OLD; ((SECONDS < 280)) || break
  rm -f /tmp/ff-drill.json; build/release/bin/fairfetch drill $drill --case $name --length 0.4 --json /tmp/ff-drill.json >/dev/null 2>&1; rc=$?
  python3 -c "
import json;j=json.load(open('/tmp/ff-drill.json'));print('$each rc=$rc @$SECONDS',*(f'{k[:10]}={v:.3g}' for k,v in j.items() if isinstance(v,(int,float)) and v and k[:4] not in ('floo','pass')))"
done
