#!/bin/sh
# Bug L120. Expected to fail.
exec "$(dirname "$0")/restart-keeps-users-edits.py" failed running
