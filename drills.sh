#!/bin/bash
cd "$(dirname "$0")"
for each in "$@"; do IFS=: read -r side drill name <<<"$each"
  if [[ $side == old ]]; then export FF_OLD=1; else unset FF_OLD; fi
  rm -f /tmp/ff-drill.json; build/release/bin/fairfetch drill $drill --case $name --length 0.4 --json /tmp/ff-drill.json >/dev/null 2>&1; rc=$?
  python3 -c "
import json;j=json.load(open('/tmp/ff-drill.json'));print('$each rc=$rc @$SECONDS',*(f'{k[:12]}={v:.3g}' for k,v in j.items() if isinstance(v,(int,float))))"
done
