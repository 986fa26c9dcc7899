#!/usr/bin/env bash
# install.sh DIST PREFIX: only the holdfast command goes where the system looks. The rest has a folder of its own,
# or our libmpich, mpiexec and etcd would take the place of the system's.
set -euo pipefail
dist=$1 prefix=$2
home=$prefix/lib/holdfast

mkdir -p "$home" "$prefix/bin"
# An earlier release's copies of the compilers' libraries would hide a program's own.
rm -rf "$home"/lib/glibc-*
# A running program must keep the file that it has mapped.
cp --recursive --no-dereference --preserve=mode --remove-destination "$dist/." "$home"
ln -sfn ../lib/holdfast/bin/holdfast "$prefix/bin/holdfast"

completions() { "$dist/bin/holdfast" completions "$1" | install -D -m 644 /dev/stdin "$prefix/share/$2"; }
completions bash bash-completion/completions/holdfast
completions zsh zsh/site-functions/_holdfast
completions fish fish/vendor_completions.d/holdfast.fish
