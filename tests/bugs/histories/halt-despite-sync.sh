#!/bin/bash
# Bug H2.
# A job with --sync-determinants. A rank's machine and its two holders lose power within half a second, and come back with their disks.
exec "$(dirname "$(readlink -f "$0")")/halt-after-restore.py" rolling --sync --delay 0.05 --tries 6 "$@"
