#!/usr/bin/env bash
# Installs the release build in each of its forms, outside the checkout, and uses it there.
# pip takes the programs for its clone from that build too, unless the argument is --compile.
set -euo pipefail

source=$PWD
work=$(mktemp -d)
export FAIRFETCH_DIR=$work/cluster
unset PYTHONPATH FAIRFETCH_PREFIX FAIRFETCH_BUILD
trap '"$source/build/release/bin/fairfetch" cluster down --erase >/dev/null; rm -rf "$work"' EXIT

# expect WANTED FOUND [WHAT]
expect() {
  [[ $2 == "$1" ]] || { echo "${3:+$3: }expected '$1', got '$2'" >&2 && exit 1; }
}

./dev package
cmake --install build/release --prefix "$work/prefix" >/dev/null
dpkg-deb --extract dist/fairfetch_*.deb "$work/deb"
install=(-m pip install --quiet --no-index --no-deps --root-user-action=ignore)
/usr/bin/python3 "${install[@]}" --target "$work/wheel" dist/fairfetch-*.whl

# The repository is a new one, so that it has what is not yet committed.
git=(git --git-dir "$work/repository" -c user.name=check -c user.email=check)
"${git[@]}" init --quiet --bare --initial-branch=main
"${git[@]}" --work-tree . add --all
"${git[@]}" --work-tree . commit --quiet --message check
venv="$work/a space"
/usr/bin/python3 -m venv --without-pip --system-site-packages "$venv"
[[ ${1:-} == --compile ]] || export FAIRFETCH_BUILD=$source/build/release
"$venv/bin/python" "${install[@]}" --no-build-isolation "git+file://$work/repository"
cd "$work"

version=$(sed -n 's/^## //p' "$source/CHANGELOG.md" | head -n 1)
expect "$version" "$(deb/usr/bin/fairfetch --version)"
expect "$version" "$(dpkg-deb --field "$source"/dist/fairfetch_*.deb Version)"
test -d "wheel/fairfetch-$version.dist-info"

elf_files() {
  find "$@" -type f -exec file --mime-type --print0 --print0 {} + | xargs -0 -n 2 printf '%s\t%s\n' |
    sed -En 's/\tapplication\/x-(sharedlib|(pie-)?executable)$//p'
}

# The loader must find in the wheel all that is not a runtime. A library that programs load may
# bring no other with it, and may export no C++ symbol, which could clash with theirs.
runtimes='(ld-linux-x86-64|libc|libm|libgcc_s|libstdc\+\+)\.so'
for wheel in "$work/wheel" "$venv"; do
  mapfile -t files < <(elf_files "$wheel")
  ((${#files[@]} >= 7)) || expect "7 or more" "${#files[@]}" "ELF files in $wheel"
  carried=$(find "$wheel" -name bundled)
  for file in "${files[@]}"; do
    needed=$(readelf --dynamic "$file" | sed -n 's/.*(NEEDED).*\[\(.*\)\]/\1/p' |
      sed -E "/^($runtimes|libfairfetch\.so)/d")
    case $file in
      */bundled/*)
        for name in $needed; do test -f "$carried/$name"; done
        package=$(dpkg-query --search "*/x86_64-linux-gnu/${file##*/}" | cut -d: -f1)
        sha256sum "$carried"/../../../share/fairfetch/licenses/* |
          grep -c "$(sha256sum <"/usr/share/doc/$package/copyright" | cut -c-64)" >/dev/null ||
          expect "the license of $package" none "$file"
        continue
        ;;
      */prefix/bin/*) ;;
      */libfairfetch.so*) expect "" "$needed$(nm -Dj --defined-only "$file" | sed /^ff_/d)" "$file" ;;
      *.so) expect "" "$needed$(nm -Dj --defined-only "$file" | sed '/^_Z/!d')" "$file" ;;
    esac
    expect "" "$(ldd "$file" 2>&1 | sed -E "/$runtimes|linux-vdso/d; \|=> $wheel/|d")" "$file"
  done
done
for runtime in GLIBC GLIBCXX; do
  newest=$(objdump -p "${files[@]}" | grep -oE "${runtime}_[0-9.]+" | sort -V | tail -n 1)
  expect "$newest" "$(grep -oE "${runtime}_[0-9.]+" "$source/docs/guide/start.md")" start.md
done
test ! -e deb/usr/lib/fairfetch/bundled # It uses Debian's, and so gets their updates.

/usr/bin/python3 -c 'import numpy as np
np.arange(10000).tofile("column")
random = np.random.default_rng(1)
vectors, bags = random.random((5000, 32)), random.integers(5000, size=(64, 8))
np.save("vectors", vectors), np.save("bags", bags), np.save("expected", vectors[bags].mean(axis=1))'
printf 'op,region,block,think_ns\nr,a,0,0\n' >trace.csv
examples=prefix/share/doc/fairfetch/examples
first_use=$(awk '/^```$/ && inside {exit} inside; /^```python$/ {inside = 1}' "$source/README.md")
test -n "$first_use"

# use COMMAND PYTHON starts a cluster with one installation, and runs the README's first use and an
# example on it.
use() {
  "$1" cluster up --servers 2 --nodes 2 --slowdown 50 >/dev/null
  "$1" put notes "$source/README.md" --seal
  "$1" get notes - --node 1 | cmp - "$source/README.md"
  "$2" -c "$first_use"
  "$2" -c 'import fairfetch, numpy
fairfetch.Job().store("vectors", numpy.load("vectors.npy"), replace=True)'
  "$2" $examples/embedding_lookup.py vectors bags.npy pooled.npy
  cmp expected.npy pooled.npy
  rm pooled.npy
  expect fairfetch.fsspec:FileSystem "$("$2" -c 'import importlib.metadata as m
print(m.entry_points(group="fsspec.specs")["fairfetch"].value)')"
  "$2" -m fairfetch sim trace.csv >/dev/null
  if ((EUID == 0)); then
    expect kept "$(env --ignore-signal=PIPE a.b=kept "$1" run --local 4M -- \
      bash -c 'kill -PIPE $$; printenv a.b')" "$1"
  fi
}

PYTHONPATH=$work/wheel use wheel/bin/fairfetch /usr/bin/python3
deb/usr/bin/fairfetch cluster down --erase >/dev/null
use "$venv/bin/fairfetch" "$venv/bin/python"
for prefix in deb/usr prefix; do
  $prefix/bin/fairfetch cluster down --erase >/dev/null
  PYTHONPATH=$work/$prefix/lib/python3/dist-packages use $prefix/bin/fairfetch /usr/bin/python3
done

deb/usr/bin/fairfetch put column column --seal
cmake -S $examples -B examples -G Ninja -DCMAKE_PREFIX_PATH="$work/prefix" >/dev/null
cmake --build examples >/dev/null
expect "10 rows, sum 55" "$(examples/column_scan column column 1 10)"

read -ra flags < <(PKG_CONFIG_PATH=$work/deb/usr/lib/pkgconfig pkg-config --cflags --libs fairfetch)
cc -o column_scan $examples/column_scan.c "${flags[@]}"
expect "10 rows, sum 55" "$(./column_scan column column 1 10)"
sed -n '/^#include/,/^}$/p' "$source/docs/guide/c.md" >main.cpp
g++ -std=c++20 -o counters main.cpp "${flags[@]}"
expect 7 "$(./counters)" docs/guide/c.md

grep -q '^ExecStart=/usr/bin/fairfetch agent ' deb/usr/lib/systemd/system/fairfetch-agent@.service
grep -qx 'LimitNICE=-20' deb/usr/lib/systemd/system/fairfetch-agent@.service
grep -qx 'TimeoutStopSec=infinity' deb/usr/lib/systemd/system/fairfetch-server@.service
for target in reboot poweroff; do
  grep -qx 'JobTimeoutSec=infinity' deb/usr/lib/systemd/system/$target.target.d/fairfetch.conf
done

/usr/bin/python3 -m compileall -q deb/usr/lib/python3/dist-packages/fairfetch
DPKG_ROOT=$work/deb "$source/packaging/prerm" remove
expect "" "$(find deb -name __pycache__)"
echo "The installation, the .deb, the wheel and pip from git all work."
