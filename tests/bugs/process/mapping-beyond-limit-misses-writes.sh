#!/bin/sh
# Bug M40. Expected to fail.
exec "$(dirname "$0")/mapping-misses-writes-ordered-by-files.py" many
