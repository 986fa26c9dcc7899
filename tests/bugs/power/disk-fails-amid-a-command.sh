#!/bin/sh
# Bug L821.
exec "$(dirname "$0")/disk-fails-without-a-launcher.py" stays
