#!/bin/sh
# Bug L40.
exec "$(dirname "$0")/restart-cuts-appends-amid-command.py" kept
