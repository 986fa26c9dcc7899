#!/bin/sh
# Bug A102.
exec "$(dirname "$0")/restart-keeps-commands-times.py" xattr
