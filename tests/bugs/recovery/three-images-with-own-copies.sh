#!/bin/sh
# Bug H8.
exec "$(dirname "$0")/three-images.py" --own-copies
