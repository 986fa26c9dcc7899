#!/usr/bin/env bash
# Fills dist/ from what was built and from the system, so that it works anywhere with only libc installed.
set -euo pipefail
cd "$(dirname "$0")/.."
built=${CARGO_TARGET_DIR:-target}/release
mkdir -p dist/bin dist/lib

# Replaces by rename, because a running program must keep the file that it has mapped.
put() {
  local from=$1 to=dist/$2
  [[ -e $from ]] || { echo "not built yet: $from" >&2; return; }
  [[ -e $to && ! $from -nt $to && ! $from -ot $to ]] && return
  cp --dereference --preserve=mode,timestamps "$from" "$to.$$"
  mv -f "$to.$$" "$to"
}

put "$built/holdfast" bin/holdfast
put "$built/holdfast-restore" bin/holdfast-restore
put build/ocean bin/ocean
put "$(command -v etcd)" bin/etcd

# Debian names MPICH's libraries libmpich*, and everyone else libmpi*.
put "$built/libmpi.so" lib/libmpich.so.12
for library in libmpichfort.so.12 libmpichcxx.so.12 libgfortran.so.5 libquadmath.so.0 libstdc++.so.6 libgcc_s.so.1; do
  put "$(gcc -print-file-name=$library)" "lib/$library"
done
for name in "" fort cxx; do
  [[ -L dist/lib/libmpi$name.so.12 ]] || ln -s "libmpich$name.so.12" "dist/lib/libmpi$name.so.12"
done
