#!/bin/sh
# Bug L111. Expected to fail.
exec "$(dirname "$0")/restart-keeps-users-edits.py" failed
