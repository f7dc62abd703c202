#!/bin/bash
# Trials, one group for each call.
cd $(dirname $0); W=$PWD; n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
mj(){ echo -n "$1: "; v=$1; shift; env $v FAIRFETCH_PREFIX=$W/build/release PYTHONPATH=$W/python OMP_NUM_THREADS=1 timeout 100 $P build/bench/bin/python tools/whole_programs/main.py --main-job --together --stores fairfetch --runs 1 "$@" > /tmp/o 2>&1
 grep -E '^(training|serving|graph|columnar) ' /tmp/o | awk '{printf "%s ",$3}'; grep -o 'flood [0-9].*' /tmp/o | tail -1 | tr -d '\n'; grep '^fairfetch ' /tmp/o | tr -s ' ' | tr '\n' '|'; grep -o 'step [0-9.]*' /tmp/o | head -1; grep -q '^training' /tmp/o || tail -5 /tmp/o; }
A="--rows 4000000 --no-reads --nodes 4"; c(){ echo "$1x$2:"; NODES=4 timeout 80 taskset -c 0-27 ./cost.sh $W "$@" | sed 's/a row,//; s/loading://; s/ROW_WISE_//'; }
R="ROW_WISE_ADAGRAD $A"; D="ADAM --rows 2000000 --no-reads --nodes 4"
case $n in
0) c 2 1 "$R" "$D" "SET $A" "ADD $A";;
1) c 2 4 "$R" "$D" "SET $A" "ADD $A";;
2) c 2 2 "$R"; c 2 5 "$R";;
3) c 1 1 "$R"; c 1 4 "$R";;
4) X_FORWARD=0 c 2 1 "$D"; c 2 1 "$R";;
5) c 2 4 "$R";;
esac
