#!/bin/sh
# Bug M11.
exec "$(dirname "$0")/lock-file-lapses-unseen.py" "do not remove" restart
