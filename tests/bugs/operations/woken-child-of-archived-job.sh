#!/bin/sh
# Bug A109.
exec "$(dirname "$0")/woken-child-overwrites-next-job.py" archive
