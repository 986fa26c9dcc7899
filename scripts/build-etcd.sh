#!/usr/bin/env bash
# Builds build/etcd, at the version that etcd/go.mod pins. Without a recent Go it is a link to Debian 13's build, since
# Debian 12's is no longer maintained. journal/etcd-version.md has the other ways that were tried.
set -euo pipefail
cd "$(dirname "$0")/../etcd"
mkdir -p ../build

# From this system's own mirror, with lists of its own, so that it needs no root and installs nothing.
unpack_debians() {
  local mirror apt
  mirror=$(apt-get indextargets --no-release-info --format "\$(REPO_URI)" 'Release: bookworm' | sed -n 1p)
  [[ $mirror ]] || { echo "apt knows no mirror of Debian 12. Install Go $needed or later." >&2; exit 1; }
  mkdir -p ../build/debian-etcd/lists/partial
  cd ../build/debian-etcd
  echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror trixie main" >sources.list
  apt=(apt-get -qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=- -o "Dir::State::Lists=$PWD/lists"
    -o "Dir::Cache=$PWD" -o APT::Default-Release=)
  "${apt[@]}" update
  "${apt[@]}" download etcd-server
  dpkg-deb --extract etcd-server_*.deb .
  rm -r lists etcd-server_*.deb
}

needed=$(sed -n 's/^go //p' go.mod)
# Asked beside go.mod, a Go that may switch to a later toolchain names that one.
found=$(go env GOVERSION 2>/dev/null || true)
rm -f ../build/etcd
if printf '%s\n' "$needed" "${found#go}" | sort --version-sort --check=quiet; then
  CGO_ENABLED=0 go build -trimpath -buildvcs=false -ldflags '-s -w' -o ../build/etcd .
else
  echo "There is no Go $needed or later, so dist/ gets Debian 13's etcd. With Go it gets a later patch." >&2
  if [[ ! -x ../build/debian-etcd/usr/bin/etcd ]]; then (unpack_debians); fi
  ln -s debian-etcd/usr/bin/etcd ../build/etcd
fi
