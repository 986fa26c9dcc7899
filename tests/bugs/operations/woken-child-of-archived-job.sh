#!/bin/sh
# Bug A109. Expected to fail.
exec "$(dirname "$0")/woken-child-overwrites-next-job.py" archive
