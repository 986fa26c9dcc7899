#!/bin/sh
# Bug A200. Expected to fail.
exec "$(dirname "$0")/cancel-cuts-next-jobs-output.py" local
