#!/bin/sh
# Bug A61. Expected to fail.
exec "$(dirname "$0")/ctrl-c-after-auto-restart-leaves-job.py" between
