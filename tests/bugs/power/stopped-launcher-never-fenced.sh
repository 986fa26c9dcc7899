#!/bin/sh
# Bug L17.
exec "$(dirname "$0")/stopped-launcher-wakes.py" elsewhere
