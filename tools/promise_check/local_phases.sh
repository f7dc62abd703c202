#!/usr/bin/env bash
# local_phases.sh BUILD FOLDER PHASE...: the phases on one machine, as root, with a network
# namespace for each of 3 servers, 10 nodes and a controller. It begins with a slow path.
set -euo pipefail
hosts=(192.0.2.{1..14})
# shellcheck source=tools/promise_check/namespaces.sh
source "$(dirname "$0")/namespaces.sh"

"$here/keys.sh" "$folder/keys" "${hosts[0]}"
everywhere init --name HOST --data "$folder/HOST/data" --keys "$folder/keys" \
  --clock "${hosts[0]}" --controllers "${hosts[0]}" --servers "${hosts[@]:1:3}" \
  --nodes "${hosts[@]:4}" --load light --gbps 0.25 --slowdown 20
trap 'everywhere stop' EXIT
everywhere start clock etcd controller server agent
host "${hosts[0]}" fault none
everywhere credential "$(on "${hosts[0]}" fairfetch tenant add check)"
host "${hosts[4]}" client -- --create-shared 16384 --create-sealed 16384
everywhere load
everywhere start client
on "${hosts[1]}" tc qdisc add dev wire root tbf rate 80mbit burst 64k latency 200ms
everywhere phases $((EPOCHSECONDS + 2)) quiet rivals --prefix slow-
on "${hosts[1]}" tc qdisc del dev wire root
everywhere phases $((EPOCHSECONDS + 2)) "${@:3}"
host "${hosts[0]}" fault none
everywhere alive
everywhere stop client
host "${hosts[4]}" client -- --audit
everywhere pack "$folder/packed/HOST"
"$here/phase_report.py" "$folder/packed"
"$here/check.py" "$folder/packed"
