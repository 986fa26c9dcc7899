#!/bin/sh
# Bug O160. Expected to fail.
# The archive's mount hangs beneath a folder that the job may write.
exec "$(dirname "$0")/hung-archive-bars-restores.py" --writable
