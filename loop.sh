#!/bin/bash
# loop.sh PROGRAM SERVERS SCALE MODE...: one program alone over loopback, and where daemons' CPU went.
cd "$(dirname "$0")"; export FF_KNOBS=/tmp/ff-knobs-$$; program=$1 servers=$2 scale=$3; shift 3
for mode in "$@"; do
  python3 -c "import struct;f=open('$FF_KNOBS','wb');f.write(struct.pack('11q',*[0]*10,$mode));f.truncate(128<<20)"
  echo -n "$program $mode: "
  PYTHONPATH=$PWD/python OMP_NUM_THREADS=1 $WRAP build/bench/bin/python tools/whole_programs/main.py --programs $program --servers $servers --scale $scale --runs ${RUNS:-2} --seed 11 --stores fairfetch-best $MORE 2>&1 | grep '^  ' | sed 's/fairfetch-best//' | cut -c1-${WIDTH:-200} | tr -s '\n ' ' '; echo
done
rm $FF_KNOBS
