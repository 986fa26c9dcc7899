#!/bin/sh
# Bug A184. Expected to fail.
exec "$(dirname "$0")/one-bad-block-voids-undo-log.py" --shortened
