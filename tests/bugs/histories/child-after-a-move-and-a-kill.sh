#!/bin/sh
# Bug M12.
exec "$(dirname "$0")/child-after-a-move.py" rank
