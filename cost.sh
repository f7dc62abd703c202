#!/bin/bash
# cost.sh WORKTREE SERVERS CORES_EACH "ARGS"...: servers get the first cores of this cpuset. PERF=file profiles them.
W=$1; N=$2; K=$3; shift 3
export FAIRFETCH_PREFIX=$W/build/release PYTHONPATH=$W/python PATH=$W/build/release/bin:$PATH FAIRFETCH_DIR=/tmp/cl$$ OPENBLAS_NUM_THREADS=1
read -r lo hi < <($W/build/bench/bin/python -c 'import os;a=sorted(os.sched_getaffinity(0));print(a[0],a[-1])')
trap 'fairfetch cluster down --erase >/dev/null 2>&1 || fairfetch cluster down >/dev/null 2>&1; rm -rf $FAIRFETCH_DIR' EXIT
fairfetch cluster up --servers $N --nodes ${NODES:-1} --capacity 3GiB >/tmp/up.out 2>&1 || cat /tmp/up.out
sed -i 's/bulk_threads = 0/bulk_threads = 1/; s/gbps = .*/gbps = 400.0/' $FAIRFETCH_DIR/*.toml
awk '{print} /^..server..$/{print "host = \"h" n++ "\""}' $FAIRFETCH_DIR/cluster.toml > /tmp/last.toml; cp /tmp/last.toml $FAIRFETCH_DIR/cluster.toml
for i in $(seq 0 $((N-1))); do fairfetch cluster stop server $i >/dev/null 2>&1; taskset -c $((lo+i*K))-$((lo+i*K+K-1)) fairfetch cluster start server $i >>/tmp/up.out 2>&1; done
i=0; pids=
while read role pid; do
  if [ $role = server ]; then taskset -apc $((lo+i*K))-$((lo+i*K+K-1)) $pid >/dev/null; i=$((i+1)); pids=$pids,$pid; else [ $role = agent ] && agent=$pid; taskset -apc $((lo+N*K))-$hi $pid >/dev/null; fi
done < <(fairfetch status --json | $W/build/bench/bin/python -c 'import json,sys
for p in json.load(sys.stdin)["processes"]: print(p["role"],p["pid"])')
for a in "$@"; do
  if [ -n "$PERF" ]; then perf record -q -o $PERF -F 4000 -D ${DELAY:-2500} -p ${pids#,} -- taskset -c $((lo+N*K))-$hi $W/build/bench/bin/python $W/tools/step_costs.py $a
  else taskset -c $((lo+N*K))-$hi $W/build/bench/bin/python $W/tools/step_costs.py $a; fi
done
