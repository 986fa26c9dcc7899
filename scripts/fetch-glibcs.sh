#!/usr/bin/env bash
# fetch-glibcs.sh FOLDER: unpacks Debian 13's glibc 2.41 into FOLDER/new and, with micromamba, conda-forge's 2.28 into FOLDER/old.
set -euo pipefail
rm -rf "$1" && mkdir -p "$1/apt/lists/partial"
cd "$1"

# shellcheck disable=SC2016 # apt expands it.
mirror=$(apt-get indextargets --no-release-info --format '$(RELEASE) $(REPO_URI)' | awk '$1 == "bookworm" { it = $2 } END { print it }')
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror trixie main" >apt/sources.list
apt=(apt-get -qq -o "Dir::Etc::SourceList=$PWD/apt/sources.list" -o Dir::Etc::SourceParts=- -o "Dir::State::Lists=$PWD/apt/lists"
  -o "Dir::Cache=$PWD/apt" -o "APT::Sandbox::User=$(id -un)" -o Acquire::Retries=3)
"${apt[@]}" update
"${apt[@]}" download libc6/trixie
dpkg-deb --extract libc6_*.deb new
rm -r apt libc6_*.deb

if command -v micromamba >/dev/null; then
  micromamba create --quiet --yes --prefix "$PWD/old" --channel conda-forge sysroot_linux-64=2.28 libgcc
else
  echo "Without micromamba, the tests on glibc 2.28 are skipped." >&2
fi
