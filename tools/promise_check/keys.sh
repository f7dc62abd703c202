#!/usr/bin/env bash
# keys.sh FOLDER CONTROLLER...: makes the cluster's secret and etcd's key, as the manual does.
set -euo pipefail
mkdir "$1"
fairfetch secret "$1/secret"
openssl req -x509 -newkey ed25519 -nodes -days 3650 -subj /CN=fairfetch-etcd -keyout "$1/etcd.key" \
  -out "$1/etcd.crt" -addext "subjectAltName=$(printf 'IP:%s,' "${@:2}")IP:127.0.0.1"
