#!/bin/sh
# Bug L120.
exec "$(dirname "$0")/restart-keeps-users-edits.py" failed running
