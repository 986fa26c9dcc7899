#!/usr/bin/env bash
# in-system.sh SUITE COMMAND...: as root, runs a command in another release of Debian, with the repository at /src.
set -euo pipefail
cd "$(dirname "$0")/.."
root=$PWD/build/systems/$1
if [[ ! -e $root ]]; then
  rm -rf "$root.new" && mkdir -p "$root.new"
  debootstrap --variant=minbase --include=gcc,gfortran,libc6-dev,python3-venv "$1" "$root.new"
  mv "$root.new" "$root"
fi
shift
# Not chroot, in which a process can make no user namespace.
exec unshare --mount --propagation private sh -ec '
  mkdir -p "$0/src" "$0/old"
  mount --bind "$0" "$0"
  mount --bind . "$0/src"
  for folder in dev proc sys; do mount --rbind /$folder "$0/$folder"; done
  mount -t tmpfs tmpfs "$0/tmp"
  cd "$0"
  pivot_root . old
  exec env -i HOME=/root PATH=/usr/bin:/bin "$@"' "$(readlink -f "$root")" "$@"
