#!/bin/sh
# Bug A191.
exec "$(dirname "$0")/restart-keeps-update-with-old-time.py" --touch
