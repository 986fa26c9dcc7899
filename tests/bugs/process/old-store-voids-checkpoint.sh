#!/bin/sh
# Bug S40. Expected to fail.
exec "$(dirname "$0")/large-early-file-is-copied.py" old
