#!/bin/sh
# Bug M12.
exec "$(dirname "$0")/restart-repeats-child.py" ../ran
