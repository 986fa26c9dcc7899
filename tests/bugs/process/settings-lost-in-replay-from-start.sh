#!/bin/sh
# Bug M761. Expected to fail.
exec "$(dirname "$0")/settings-lost-in-move.py" lost
