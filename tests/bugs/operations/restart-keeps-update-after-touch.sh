#!/bin/sh
# Bug A191. Expected to fail.
exec "$(dirname "$0")/restart-keeps-update-with-old-time.py" --touch
