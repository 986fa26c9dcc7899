#!/bin/sh
# Bug L10.
exec "$(dirname "$0")/undo-log-damage-unseen.py" kept lost
