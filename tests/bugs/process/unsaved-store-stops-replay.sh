#!/bin/sh
# Bug M46.
UNSAVED=1 exec "$(dirname "$0")/early-store-stops-replay.py"
