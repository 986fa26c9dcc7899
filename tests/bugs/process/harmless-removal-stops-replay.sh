#!/bin/sh
# Bug M346.
FIRST="rm -f status" exec "$(dirname "$0")/harmless-rewrite-stops-replay.py"
