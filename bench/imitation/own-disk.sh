#!/usr/bin/env bash
# own-disk.sh LIBRARY AGENT...: becomes an agent with that library preloaded, which learns its data folder from DISK_PATH.
set -euo pipefail
library=$1
shift
DISK_PATH=$(printf '%s\n' "$@" | sed -n '/^--data-dir$/{n;p}') LD_PRELOAD=$library exec "$@"
