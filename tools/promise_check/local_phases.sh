#!/usr/bin/env bash
# local_phases.sh BUILD FOLDER SERVERS NODES PHASE...: the phases on one machine, as root, with a
# network namespace for each of up to 253 hosts. It begins with server 0's path cut to 80 Mb/s: at
# its own device, and then at a router, where it sees no backlog.
set -euo pipefail
mapfile -t hosts < <(seq -f 192.0.2.%g $((1 + $3 + $4)))
servers=("${hosts[@]:1:$3}") nodes=("${hosts[@]:1+$3}")
# shellcheck source=tools/promise_check/namespaces.sh
source "$(dirname "$0")/namespaces.sh"

router=192.0.2.254
add_host "$router"
on "$router" sysctl -q net.ipv4.ip_forward=1 net.ipv4.conf.{all,wire}.send_redirects=0

run_cut() {
  on "$2" tc qdisc add dev wire root tbf rate 80mbit burst 64k latency 200ms
  everywhere phases $((EPOCHSECONDS + 2)) slices --prefix "$1"
  on "$2" tc qdisc del dev wire root
}

"$here/keys.sh" "$folder/keys" "${hosts[0]}"
everywhere init --name HOST --data "$folder/HOST/data" --keys "$folder/keys" \
  --clock "${hosts[0]}" --controllers "${hosts[0]}" --servers "${servers[@]}" \
  --nodes "${nodes[@]}" --load light --gbps 0.25 --slowdown 20 --one-core
trap 'everywhere stop' EXIT
everywhere start clock etcd controller server agent
host "${hosts[0]}" fault none
everywhere credential "$(on "${hosts[0]}" fairfetch tenant add check)"
host "${nodes[0]}" client -- --create-shared 16384 --create-sealed 16384
everywhere load
everywhere start client
run_cut device- "${servers[0]}"
for half in 192.0.2.{0,128}/25; do on "${servers[0]}" ip route add "$half" via "$router"; done
run_cut router- "$router"
on "${servers[0]}" ip route flush via "$router"
everywhere phases $((EPOCHSECONDS + 5)) "${@:5}"
host "${hosts[0]}" fault none
everywhere alive
everywhere stop client
host "${nodes[0]}" client -- --audit
everywhere pack "$folder/packed/HOST"
"$here/phase_report.py" "$folder/packed"
"$here/check.py" "$folder/packed"
