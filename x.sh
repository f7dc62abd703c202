#!/bin/bash
# Trials, one group for each call.
cd $(dirname $0); W=$PWD; n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
mj(){ echo -n "$1: "; v=$1; shift; env $v FAIRFETCH_PREFIX=$W/build/release PYTHONPATH=$W/python OMP_NUM_THREADS=1 timeout 100 $P build/bench/bin/python tools/whole_programs/main.py --main-job --together --stores fairfetch --runs 1 "$@" > /tmp/o 2>&1
 grep -E '^(training|serving|graph|columnar) ' /tmp/o | awk '{printf "%s ",$3}'; grep -o 'flood [0-9].*' /tmp/o | tail -1 | tr -d '\n'; grep '^fairfetch ' /tmp/o | tr -s ' ' | tr '\n' '|'; grep -o 'step [0-9.]*' /tmp/o | head -1; grep -q '^training' /tmp/o || tail -5 /tmp/o; }
A="--rows 4000000 --no-reads --nodes 4"; c(){ echo "$1x$2:"; NODES=4 timeout 80 taskset -c 0-27 ./cost.sh $W "$@" | sed 's/a row,//; s/loading://; s/ROW_WISE_//'; }
case $n in
0) P="perf record -q -F 1500 -o /tmp/p.data" mj A=1; ./win.sh /tmp/p.data 42;;
1) mj X_THREADS=1; mj X_THREADS=2;;
2) R="ROW_WISE_ADAGRAD $A"; c 2 1 "$R" "ADAM --rows 2000000 --no-reads --nodes 4" "SET $A" "ADD $A"; c 2 2 "$R"; c 2 4 "$R" "SET $A" "ADD $A"; c 1 1 "$R"; c 1 4 "$R";;
3) mj X_THREADS=1; mj X_FORWARD=0;;
4) mj A=1 --programs training --flooding-nodes 0; mj X_THREADS=1 --programs training --flooding-nodes 0;;
5) mj X_SLICE=1;;
esac
