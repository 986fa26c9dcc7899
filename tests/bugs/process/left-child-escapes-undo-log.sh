#!/bin/sh
# Bug A201.
exec "$(dirname "$0")/orphan-escapes-undo-log.py" left
