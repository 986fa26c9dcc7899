#!/bin/sh
# Bug M11. Expected to fail.
exec "$(dirname "$0")/lock-lapses-without-launcher.py" keeper
