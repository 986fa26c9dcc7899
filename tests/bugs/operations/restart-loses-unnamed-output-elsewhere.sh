#!/bin/sh
# Bug A103. Expected to fail.
exec "$(dirname "$0")/restart-loses-unnamed-output.py" elsewhere
