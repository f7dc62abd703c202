#!/usr/bin/env bash
# hosts.sh BUILD FOLDER HOSTS COMMAND...: runs the command on a switch, 192.0.2.254, that joins so
# many network namespaces from 192.0.2.1 on. They all end with it.
# shellcheck disable=SC1091,SC2034,SC2154 # The sourced file takes `hosts`, and makes `folder`.
set -euo pipefail
mapfile -t hosts < <(seq -f 192.0.2.%g "$3")
source "$(dirname "$0")/../promise_check/namespaces.sh"
rmdir "$folder"
ip -batch - <<<$'address add 192.0.2.254/24 dev switch\nlink set lo up'
exec "${@:4}"
