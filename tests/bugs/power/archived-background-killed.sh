#!/bin/sh
# Bug L371.
exec "$(dirname "$0")/background-killed-with-launcher.py" archive
