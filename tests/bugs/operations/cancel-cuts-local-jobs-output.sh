#!/bin/sh
# Bug A200.
exec "$(dirname "$0")/cancel-cuts-next-jobs-output.py" local
