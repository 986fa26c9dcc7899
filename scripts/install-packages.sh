#!/usr/bin/env bash
# Installs whichever of packages.txt, or of the list that is named, are missing, and Rust if there is none.
# With nothing missing it needs no root.
set -euo pipefail
cd "$(dirname "$0")"

mapfile -t wanted <"${1:-packages.txt}"
# Debian 12's plain rustc is too old; the -web packages are current.
command -v cargo >/dev/null || wanted+=(cargo-web rustc-web rustfmt-web rust-web-clippy ca-certificates)

installed=$(dpkg-query -W -f '${db:Status-Status} ${Package}\n' "${wanted[@]}" 2>/dev/null || true)
missing=()
for package in "${wanted[@]}"; do
  grep -qxF "installed $package" <<<"$installed" || missing+=("$package")
done
((${#missing[@]})) || exit 0

echo "Installing ${missing[*]}" >&2
as_root=()
if ((EUID != 0)); then
  command -v sudo >/dev/null || { echo "That needs root. As root, run: apt-get install ${missing[*]}" >&2; exit 1; }
  as_root=(sudo)
fi
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "${missing[@]}"
