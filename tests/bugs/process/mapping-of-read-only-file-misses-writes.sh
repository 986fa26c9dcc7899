#!/bin/sh
# Bug M40.
exec "$(dirname "$0")/mapping-misses-writes-ordered-by-files.py" read-only
