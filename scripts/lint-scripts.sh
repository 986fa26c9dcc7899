#!/usr/bin/env bash
# Runs shellcheck, and the ruff and mypy of the folder that is named, on all Python and shell files but those of unlinted.txt.
set -euo pipefail
linters=$(realpath "$1")
cd "$(dirname "$0")/.."

scripts() {
  find bench crates deploy examples scripts tests -name target -prune -o -name "*.$1" -print |
    { grep -vxFf scripts/unlinted.txt || true; }
}

scripts py | xargs -r "$linters/ruff" check --no-cache
scripts py | grep -P '^(?!tests/)|^tests/codes/[^/]*$' | xargs -r "$linters/mypy" --strict --cache-dir build/mypy
scripts sh | xargs -r shellcheck --external-sources --source-path=SCRIPTDIR
