#!/bin/sh
# Bug L371. Expected to fail.
exec "$(dirname "$0")/background-killed-with-launcher.py" archive
