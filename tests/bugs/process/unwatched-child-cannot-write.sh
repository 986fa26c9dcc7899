#!/bin/sh
# Bug M340.
CASES=handler exec "$(dirname "$0")/child-updates-open-file.py"
