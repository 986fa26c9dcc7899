#!/bin/sh
# Bug A103.
exec "$(dirname "$0")/restart-loses-unnamed-output.py" elsewhere
