#!/bin/sh
# Bug L200. Expected to fail.
exec "$(dirname "$0")/command-outlives-launcher.py" cut
