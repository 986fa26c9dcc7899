#!/bin/sh
# Bug M346. Expected to fail.
FIRST="rm -f status" exec "$(dirname "$0")/harmless-rewrite-stops-replay.py"
