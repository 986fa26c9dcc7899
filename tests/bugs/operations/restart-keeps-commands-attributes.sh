#!/bin/sh
# Bug A102. Expected to fail.
exec "$(dirname "$0")/restart-keeps-commands-times.py" xattr
