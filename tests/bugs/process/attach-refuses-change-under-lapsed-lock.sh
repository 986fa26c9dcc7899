#!/bin/sh
# Bug M11.
exec "$(dirname "$0")/lock-lapses-without-launcher.py" keeper changes
