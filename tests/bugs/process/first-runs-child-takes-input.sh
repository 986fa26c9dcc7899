#!/bin/sh
# Bug E102.
exec "$(dirname "$0")/first-run-of-any-program-takes-input.py" child
