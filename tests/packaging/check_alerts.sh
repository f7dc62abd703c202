#!/usr/bin/env bash
# Checks the alert rules with Prometheus's own tool, and that each metric in them exists.
set -euo pipefail
cd "$(dirname "$0")/../.."

promtool check rules packaging/alerts.yml
promtool test rules tests/packaging/alerts_test.yml
grep -oP 'fairfetch_\K\w+' packaging/alerts.yml | while read -r metric; do
  grep -qF "\"$metric\"" src/runtime/http/metrics_help.cpp || {
    echo "No daemon reports fairfetch_$metric." >&2
    exit 1
  }
done
