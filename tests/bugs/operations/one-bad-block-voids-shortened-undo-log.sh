#!/bin/sh
# Bug A184.
exec "$(dirname "$0")/one-bad-block-voids-undo-log.py" --shortened
