#!/bin/sh
# Bug M340. Expected to fail.
CASES=handler exec "$(dirname "$0")/child-updates-open-file.py"
