#!/bin/sh
# Bug M11. Expected to fail.
exec "$(dirname "$0")/lock-file-lapses-unseen.py" "do not remove"
