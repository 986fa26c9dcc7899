#!/bin/sh
# Bug V100. Expected to fail.
exec "$(dirname "$0")/scripts-lock-is-dropped.py" waiting
