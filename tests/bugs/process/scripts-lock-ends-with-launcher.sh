#!/bin/sh
# Bug V100.
exec "$(dirname "$0")/scripts-lock-is-dropped.py" waiting
