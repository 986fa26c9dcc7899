#!/bin/sh
# Bug M46. Expected to fail.
UNSAVED=1 exec "$(dirname "$0")/early-store-stops-replay.py"
