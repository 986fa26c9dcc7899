#!/bin/sh
# Bug L10. Expected to fail.
exec "$(dirname "$0")/undo-log-damage-unseen.py" repair kept lost
