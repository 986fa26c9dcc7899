#!/usr/bin/env bash
# make-wheel.sh DIST FOLDER: packs an installation as a Python wheel. It unpacks to lib/holdfast in the environment, as
# `make install` does, with the commands in bin and a libmpi where mpi4py looks for one.
set -euo pipefail
dist=$1 out=$2
version=$("$dist/bin/holdfast" --version | cut -d ' ' -f 2)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
prefix=$work/holdfast_mpi-$version.data/data info=$work/holdfast_mpi-$version.dist-info
home=$prefix/lib/holdfast
mkdir -p "$home" "$prefix/bin" "$info"
cp --archive "$dist/." "$home"
# These are Debian's, and a wheel must work everywhere.
rm -r "$home"/lib/glibc-*

# stub FILE FOLDER LIBRARY: an empty library that loads the real one. A copy would be a second MPI in the process.
stub() {
  gcc -shared -nostdlib -x c /dev/null -o "$1" -Wl,-soname,"${1##*/}",--no-as-needed,-rpath,"\$ORIGIN/$2" -L"$home/lib" -l:"$3"
}

# A wheel has no symbolic links.
while read -r link; do
  target=$(readlink "$link")
  rm "$link"
  case $link in
    *.so) echo "INPUT($target)" >"$link" ;;
    *.so.*) stub "$link" . "$target" ;;
    *) cp "$(dirname "$link")/$target" "$link" ;;
  esac
done < <(find "$home" -type l)
stub "$prefix/lib/libmpi.so.12" holdfast/lib libmpich.so.12

cp "$home/bin/mpiexec" "$home/bin/mpirun" "$prefix/bin"
for command in holdfast mpicc mpicxx mpifort mpif90; do
  printf '#!/bin/sh\nexec "$(dirname "$(readlink -f "$0")")/../lib/holdfast/bin/%s" "$@"\n' $command >"$prefix/bin/$command"
  chmod +x "$prefix/bin/$command"
done

cp "$(dirname "$0")/../LICENSE" "$info"
cat >"$info/METADATA" <<END
Metadata-Version: 2.1
Name: holdfast-mpi
Version: $version
Summary: An MPI for long solvers on machines that come and go
License: Apache-2.0
END
cat >"$info/WHEEL" <<END
Wheel-Version: 1.0
Generator: make-wheel.sh
Root-Is-Purelib: false
Tag: py3-none-manylinux_2_28_x86_64
END
/usr/bin/python3 -m wheel pack --dest-dir "$out" "$work"
