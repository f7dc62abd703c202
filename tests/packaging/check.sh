#!/usr/bin/env bash
# Installs the release build in each of its three forms, outside the checkout, and uses it there.
set -euo pipefail

source=$PWD
work=$(mktemp -d)
export FAIRFETCH_DIR=$work/cluster
trap '"$source/build/release/bin/fairfetch" cluster down; rm -rf "$work"' EXIT

./dev package
cmake --install build/release --prefix "$work/prefix" >/dev/null
dpkg-deb --extract dist/fairfetch_*.deb "$work/deb"
/usr/bin/python3 -m pip install --quiet --no-index --no-deps --root-user-action=ignore \
  --target "$work/wheel" dist/fairfetch-*.whl
cd "$work"

expect() {
  [[ $2 == "$1" ]] || { echo "expected '$1', got '$2'" >&2 && exit 1; }
}

version=$(sed -n 's/^## //p' "$source/CHANGELOG.md" | head -n 1)
expect "$version" "$(deb/usr/bin/fairfetch --version)"
expect "$version" "$(dpkg-deb --field "$source"/dist/fairfetch_*.deb Version)"
test -d "wheel/fairfetch-$version.dist-info"

PYTHONPATH=$work/wheel wheel/bin/fairfetch cluster up --servers 2 --nodes 1 --slowdown 4
if ((EUID == 0)); then
  expect survived "$(PYTHONPATH=$work/wheel env --ignore-signal=PIPE wheel/bin/fairfetch \
    run --local 4M -- sh -c 'kill -PIPE $$; echo survived')"
fi
/usr/bin/python3 -c 'import numpy; numpy.arange(10000).tofile("column")'
deb/usr/bin/fairfetch put column column --seal

examples=prefix/share/doc/fairfetch/examples
cmake -S $examples -B examples -G Ninja -DCMAKE_PREFIX_PATH="$work/prefix" >/dev/null
cmake --build examples >/dev/null
expect "10 rows, sum 55" "$(examples/column_scan column column 1 10)"

read -ra flags < <(PKG_CONFIG_PATH=$work/deb/usr/lib/pkgconfig pkg-config --cflags --libs fairfetch)
cc -o column_scan $examples/column_scan.c "${flags[@]}"
expect "10 rows, sum 55" "$(./column_scan column column 1 10)"

printf 'op,region,block,think_ns\nr,a,0,0\n' >trace.csv
for packages in prefix/lib/python3/dist-packages deb/usr/lib/python3/dist-packages wheel; do
  export PYTHONPATH=$work/$packages
  expect "[7]" "$(/usr/bin/python3 -c 'import fairfetch as f; print(f.Job().table("column", int)[[7]])')"
  expect fairfetch.fsspec:FileSystem "$(/usr/bin/python3 -c 'import importlib.metadata as m
print(m.entry_points(group="fsspec.specs")["fairfetch"].value)')"
  /usr/bin/python3 -m fairfetch sim trace.csv >/dev/null
  if ((EUID == 0)); then
    expect far "$(/usr/bin/python3 -m fairfetch run --local 4M -- echo far)"
  fi
done
grep -q '^ExecStart=/usr/bin/fairfetch agent ' deb/usr/lib/systemd/system/fairfetch-agent@.service
grep -qx 'LimitNICE=-20' deb/usr/lib/systemd/system/fairfetch-agent@.service
grep -qx 'TimeoutStopSec=infinity' deb/usr/lib/systemd/system/fairfetch-server@.service
for target in reboot poweroff; do
  grep -qx 'JobTimeoutSec=infinity' deb/usr/lib/systemd/system/$target.target.d/fairfetch.conf
done
echo "The installation, the .deb and the wheel all work."
