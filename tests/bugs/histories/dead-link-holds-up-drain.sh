#!/bin/sh
# Bug H40. Expected to fail.
exec "$(dirname "$0")/drain-with-a-dead-link.py" --must-end
