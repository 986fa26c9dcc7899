#!/bin/sh
# Bug M12. Expected to fail.
exec "$(dirname "$0")/restart-repeats-child.py" ../ran
