#!/usr/bin/env bash
# kit.sh BUILD KIT: gathers all that a bare Debian host needs for the check into the folder KIT.
set -euo pipefail
build=$1 kit=$2
programs=("$build/bin/fairfetch" "$build"/bin/promise_{client,pages} "$(command -v etcd)" "$(command -v etcdctl)")
mkdir -p "$kit/bin" "$kit/lib/fairfetch"
cp "$build/lib/fairfetch/libfairfetch_preload.so" "$kit/lib/fairfetch"
for name in fairfetch fairfetch-lab; do strip -o "$kit/bin/$name" "$build/bin/$name"; done
cp "${programs[@]:1}" "$(dirname "$0")"/{bare_tcp,clock,faults,host,machine,meter,paging,phases,scrape}.py "$kit/bin"
ldd "${programs[@]}" | awk '$2 == "=>" && $1 !~ /^lib(c|m)\.so/ {print $3}' | sort -u |
  xargs cp -t "$kit/lib"
