#!/bin/sh
# Bug L371. Expected to fail.
exec "$(dirname "$0")/background-work-forgotten.py" whole
