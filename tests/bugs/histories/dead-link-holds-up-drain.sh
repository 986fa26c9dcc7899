#!/bin/sh
# Bug H40.
exec "$(dirname "$0")/drain-with-a-dead-link.py" --must-end
