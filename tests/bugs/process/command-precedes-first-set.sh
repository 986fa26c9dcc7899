#!/bin/sh
# Bug L40.
exec "$(dirname "$0")/restart-repeats-early-change.py" first
