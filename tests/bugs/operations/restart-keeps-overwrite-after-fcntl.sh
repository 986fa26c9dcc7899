#!/bin/sh
# Bug A30. Expected to fail.
# The command clears O_APPEND.
exec "$(dirname "$0")/restart-keeps-commands-overwrite.py" fcntl
