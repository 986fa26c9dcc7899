#!/bin/sh
# Bug V67. Expected to fail.
exec "$(dirname "$0")/file-oracle.py" --kill-all 134
