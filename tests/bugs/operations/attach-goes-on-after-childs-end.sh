#!/bin/sh
# Bug A12.
exec "$(dirname "$0")/attach-fails-just-after-childs-removal.py" ended
