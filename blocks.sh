#!/bin/bash
cd "$(dirname "$0")"; export FF_KNOBS=/tmp/ff-knobs-$$
for mode in "$@"; do
  python3 -c "import struct;f=open('$FF_KNOBS','wb');f.write(struct.pack('11q',*[0]*10,$mode));f.truncate(128<<20)"
  TIMEFORMAT="blocks $mode wall %0R"; time timeout 40 build/release/bin/fairfetch bench scenarios/tuning.toml --at-once 4 --length 0.35 --seed 11 --json /tmp/ff-blocks.json >/dev/null 2>&1
  python3 -c "import json,statistics as s;j=json.load(open('/tmp/ff-blocks.json'));j=j['jobs'];print(round(1e3*s.geometric_mean(x['seconds'] for x in j)),*(x['name'][:5]+str(round(1e3*x['seconds'])) for x in j))"
done
