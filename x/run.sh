X=$(dirname $(realpath $0)); n=$(cat count 2>/dev/null || echo 0); echo $((n+1)) > count
side=$(basename $PWD); B=build/release/bin
mj() { rm -rf /tmp/t; mkdir /tmp/t; echo "main job $*"; env FF_TRACE=/tmp/t "$@" timeout 130 ./dev bench --main-job --together --stores fairfetch --runs 1 --json /tmp/j.json > /tmp/o.log 2>&1 || tail -5 /tmp/o.log
python3 - <<'P'
import json
o=json.load(open('/tmp/j.json'))['gbps']['4.0']['fairfetch'][0]
l=o['path_limits_gbps']; r=lambda d:{k:round(v,2) for k,v in d.items()}
print({k:round(v['seconds'],2) for k,v in o['runs'].items()},'full %.3f flood %.1f cpu %.0f dry %d limited %.2f'%(o['links_full'],o['flood_gbps'],o['cpu_seconds'],o['flood_times_dry'],sum(x>0 for x in l)/len(l)),sorted(round(x,1) for x in l if x)[::8],r(o['shares']),r(o['probe_ms']),r(o['bare_probe_ms']))
P
python3 $X/sum.py /tmp/t; rm -f /tmp/j.json; }
dr() { echo "$*: $(timeout 45 $B/fairfetch drill "$@" 2>&1 | awk '/^(link_gbps|cores_withheld|p99_ratio|control_p99_ratio|link_utilization|share_error) /{printf "%s=%s ",substr($1,1,9),$2}')"; }
case $n in
0) mj A=1; [ $side = start ] || mj LB=1 LW=1 NP=1;;
1) dr shrink --case kill --length 0.4; dr shrink --case kill --length 0.4; dr path --case slow --length 0.4; dr flood --case eight --length 0.3; dr incast --case one-node --length 0.3;;
2) timeout 75 $B/control_load 120 400 900 3 1 2>&1 | tail -12 | cut -c1-200;;
esac; true
