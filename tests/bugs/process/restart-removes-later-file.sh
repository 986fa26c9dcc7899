#!/bin/sh
# Bug L111.
exec "$(dirname "$0")/restart-keeps-users-edits.py" failed
