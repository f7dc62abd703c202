#!/usr/bin/env bash
# local.sh BUILD FOLDER PLAY...: the check on one machine, as root, with a network namespace for
# each host. Each PLAY is the arguments of one `host.py play`, and they all run at once.
# With CROWD=1, four more hosts have seven agents each, whose reads go through relays.
set -euo pipefail
hosts=(192.0.2.{1..11}) crowd=()
if [[ -v CROWD ]]; then
  hosts+=(192.0.2.{12..15})
  for _ in {1..7}; do crowd+=("${hosts[@]:11}"); done
fi
# shellcheck source=tools/promise_check/namespaces.sh
source "$(dirname "$0")/namespaces.sh"

"$here/keys.sh" "$folder/keys" "${hosts[@]:1:3}"
everywhere init --name HOST --data "$folder/HOST/data" --keys "$folder/keys" \
  --clock "${hosts[0]}" --controllers "${hosts[@]:1:3}" --servers "${hosts[@]:4:4}" \
  --nodes "${hosts[@]:8:3}" "${hosts[8]}" "${crowd[@]}" --crowd ${#crowd[@]}
trap 'everywhere stop' EXIT
everywhere start clock etcd controller server agent
host "${hosts[0]}" fault none
everywhere credential "$(on "${hosts[0]}" fairfetch tenant add check)"
host "${hosts[9]}" client -- --create-shared 16384 --create-sealed 16384
everywhere start meter client pager writer
for play in "${@:3}"; do
  read -ra words <<<"$play"
  everywhere play "${words[@]}" &
done
wait
host "${hosts[0]}" fault none
sleep 5
everywhere alive
everywhere stop client pager writer
everywhere client -- --audit
everywhere pack "$folder/packed/HOST"
"$here/check.py" "$folder/packed"
