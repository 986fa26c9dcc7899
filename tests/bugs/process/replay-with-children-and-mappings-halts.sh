#!/bin/sh
# Bug V212.
# A deterministic rank with children, threads and mappings must replay.
exec "$(dirname "$0")/file-oracle.py" 1799557115
