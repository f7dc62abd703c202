#!/bin/bash
# Each call does the next step, and prints the next part of what has been found.
n=$(cat /tmp/trial_n 2>/dev/null || echo 0); echo $((n + 1)) > /tmp/trial_n
export ROOT=$PWD PYTHONPATH=$PWD/python OMP_NUM_THREADS=1
drill() { echo "== $*"; timeout 60 build/release/bin/fairfetch drill "$1" --case "$2" --length "$3" 2>&1 | tr -s ' ' | cut -c1-130 | head -c 1900; }
case $n in
0) FULL=1 CASES="on,lee=0 on on,lee=16,slice=1 off on,lee=32,slice=1 on,lee=16,poll=1 on,lee=16 on,lee=0,slice=1" timeout 290 build/bench/bin/python tools/trial_lab.py 4 4 0 training serving graph columnar > /tmp/trial_out 2>&1; head -c 1900 /tmp/trial_out;;
1) tail -c +1901 /tmp/trial_out | head -c 1900;;
2) drill flood plain 0.4;;
3) drill flood eight 0.4;;
4) drill incast one-node 0.6;;
5) drill shrink kill 0.5;;
esac
exit 0
