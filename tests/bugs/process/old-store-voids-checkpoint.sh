#!/bin/sh
# Bug S40.
exec "$(dirname "$0")/large-early-file-is-copied.py" old
