#!/bin/sh
# Bug M46.
exec "$(dirname "$0")/early-files-are-handed-over.py" database
