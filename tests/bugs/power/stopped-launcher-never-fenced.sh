#!/bin/sh
# Bug L17. Expected to fail.
exec "$(dirname "$0")/stopped-launcher-wakes.py" elsewhere
