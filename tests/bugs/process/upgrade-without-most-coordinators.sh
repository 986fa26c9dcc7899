#!/bin/sh
# Bug S830.
exec "$(dirname "$0")/upgrade-keeps-data-folders.py" rebuild
