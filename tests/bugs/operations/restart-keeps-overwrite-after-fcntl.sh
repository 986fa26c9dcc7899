#!/bin/sh
# Bug A30.
# The command clears O_APPEND.
exec "$(dirname "$0")/restart-keeps-commands-overwrite.py" fcntl
